"""Derives a run's layout, imagery and faults from its seed."""

import datetime
import random
from dataclasses import dataclass

from nearcube.simulator.settings import Imagery
from tests.faults.history.imagery import ASSETS

NODE_FAILPOINTS = [
    *(f"commit.{step}" for step in ("data_written", "staged", "installed", "replicated", "recorded")),
    *("copy.staged", "copy.installed", "unit.finished", "drop.deleted", "sweep.fenced"),
    *(f"fetch.{step}_received" for step in ("header", "ranges", "file", "first_stage", "packs")),
    *(f"fetch.{step}" for step in ("packs_staged", "pinned", "delivered", "packs_installed")),
]
RECOVERY_FAILPOINTS = ["member.after_promise", "member.after_commit_log", "member.before_serving"]
JOIN_FAILPOINTS = ["member.after_remove", "member.after_add", "member.before_promote", "member.after_promote"]
FAILPOINTS = {"failpoint": NODE_FAILPOINTS, "member_failpoint": RECOVERY_FAILPOINTS + JOIN_FAILPOINTS}
ROLES = ("node", "controller", "catalog")
# Name: weight, roles, modes.
FAULTS = {
    "kill": (3, (*ROLES, "etcd", "machine"), ("restart", "hold")),
    "pause": (3, (*ROLES, "etcd", "machine"), ("hold",)),
    "partition": (4, ROLES, ("both_ways", "outbound", "inbound", "sent_packets", "one_peer", "role_port")),
    "clock_skew": (1.5, ROLES, ("forward", "backward")),
    "empty_disk": (2, (*ROLES, "machine"), ("alone", "alone", "cluster_restart")),
    "old_disk": (2, (*ROLES, "machine"), ("alone", "alone", "cluster_restart")),
    "flip_bits": (2, ("node", *ROLES), ("running", "restart")),
    "full_disk": (2, ROLES, ("hold",)),
    "power_loss": (2.5, ("machine",), ("one", "all")),
    "cluster_restart": (1, ("machine",), ("kill", "terminate")),
    "lose_machine": (1, ROLES, ("hold",)),
    "failpoint": (12, ("node",), ("kill", "stop", "empty_disk", "power_loss", "replace_granule")),
    "member_failpoint": (2, ("catalog",), ("kill", "stop", "power_loss")),
}
# These destroy no data, so they may coincide with a fault that does.
SECONDARY_FAULTS = ("kill", "pause", "partition", "clock_skew")
ISOLATED_FAULTS = {"partition", "full_disk", "power_loss"}


@dataclass(frozen=True)
class Fault:
    name: str
    role: str
    mode: str
    failpoint: str | None
    targets_leader: bool
    delay: float
    duration: float
    seed: int


def draw_fault(generator, patterns, unsupported_names):
    """Draw from `patterns`, each of the form NAME[:MODE[:FAILPOINT]]."""
    choices = [parts for pattern in patterns if (parts := pattern.split(":"))[0] not in unsupported_names]
    name, *details = generator.choices(choices, [FAULTS[parts[0]][0] for parts in choices])[0]
    _, roles, modes = FAULTS[name]
    return Fault(
        name=name,
        role=generator.choice(roles),
        mode=generator.choice(details[:1] or [mode for mode in modes if mode not in unsupported_names]),
        failpoint=generator.choice(details[1:] or FAILPOINTS.get(name, [None])),
        targets_leader=generator.random() < 0.6,
        delay=generator.uniform(0, 3),
        # Around the leader's and the nodes' timeouts, and past the shorter node_loss_timeout.
        duration=generator.choice([3, 5, 7, 7, 12]) + generator.uniform(0, 1.5),
        seed=generator.getrandbits(32),
    )


def create_episodes(seed, episode_count, patterns, unsupported_names):
    """Return lists of concurrent faults. With `patterns`, each episode has the next one alone."""
    generator, episodes = random.Random(f"episodes {seed}"), []
    for index in range(episode_count):
        choices = [patterns[index % len(patterns)]] if patterns else FAULTS
        episodes.append([draw_fault(generator, choices, unsupported_names)])
        if not patterns and episodes[-1][0].name != "lose_machine" and generator.random() < 0.4:
            names = [name for name in SECONDARY_FAULTS if name != episodes[-1][0].name]
            episodes[-1].append(draw_fault(generator, names, unsupported_names))
    return episodes


def create_imagery(seed, has_large_files):
    generator = random.Random(f"imagery {seed}")
    checksums, etags = generator.choice([(True, "sha256"), (False, "opaque")] * 2 + [(True, "opaque")])
    if has_large_files and checksums:
        etags = "sha256"  # A checksum that the ETag does not prove rules ranges out.
    return Imagery(
        tile_size=1152 if has_large_files else 384,
        seed=seed,
        end=datetime.date(2024, 5, 31),
        revisit_days=8,
        bands=tuple(ASSETS),
        block_size=64,
        cloud_cover=0.3,
        checksums=checksums,
        etags=etags,
        tile_variation=True,
    )
