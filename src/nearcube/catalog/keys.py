"""The catalog's key space. Each prefix is followed by the name shown; values are MessagePack."""

FORMAT = "format"  # The catalog's format version, an integer.
BACKUP = "backup"  # Empty. A backup writes it, and holds the catalog as of that write.
RESTORE = "restore"  # The digest of the backup being restored. Daemons refuse to start meanwhile.
IDENTITY = "identity"  # Random digits. Nodes keep a copy, by which they notice a replaced catalog.
RECOVERY = "recovery"  # Empty. Jobs or imports may have been lost, so `gc` needs a confirmation.
BOOTSTRAPS = "bootstrap/"  # <token key>: empty. This first token was registered once, and may be revoked.
LEADER = "leader"  # ControllerRecord. The revision is the leader's fencing token.
SEQUENCE = "sequence"  # Random id of the leader's latest transaction, which makes its retries idempotent.
CONTROLLERS = "controller/"  # <name>: ControllerRecord
NODES = "node/"  # <name>: NodeRecord
HEARTBEATS = "heartbeat/"  # <node name>: Heartbeat
DRAINS = "drain/"  # <node name>: empty. The node receives no new work or copies.
TOKENS = "token/"  # <digest_bytes of the token>: TokenRecord
SOURCES = "source/"  # <name>: Source
ARCHIVES = "archive/"  # <source name>: ArchiveState
GENERATIONS = "generation/"  # <source name>/<scene key>/<asset>: integer, absent for 0
IMPORTS = "import/"  # <source name>/<item id>: ImportRecord
PINS = "pin/"  # <scene key>: what the first fetch of each granule saw
OBJECTS = "object/"  # <object id>: ObjectRecord
JOBS = "job/"  # <job id>: JobRecord
FAILURES = "failure/"  # <job id>/<batch id>: final cell failures of a live job
UNITS = "unit/"  # <node name>/<unit id>: assignment
REPORTS = "report/"  # <unit id>: UnitReport, Zstandard-compressed


def get_unit_key(node_name: str, unit_id: str) -> str:
    """Return the key of an assignment; with an empty `unit_id`, the prefix that the node watches."""
    return f"{UNITS}{node_name}/{unit_id}"
