"""Supervisor of one etcd member.

Raft assumes that a disk never goes back in time, and a member cannot tell whether its own has. So etcd is
never restarted as the voter that it was:

- If the others have a quorum, the member joins as a new learner and is promoted once it has caught up.
- Otherwise all members stop etcd and compare logs. The owner of the most advanced log starts a new
  *generation* as its only voter, and the others join that. Clients are admitted once a majority votes.

A generation starts at Raft term `generation * TERMS_PER_GENERATION`, so logs of different generations compare
correctly, and every etcd response names its generation.
"""
