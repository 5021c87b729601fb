"""Supervisor of one etcd member."""
