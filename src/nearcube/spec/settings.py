"""Settings of one daemon: the JSON file, mode 0600, that is its only command-line argument."""

from nearcube.spec.encoding import Record


class TlsSettings(Record, frozen=True):
    """PEM file paths. The certificate is valid for both server and client authentication."""

    ca_file: str
    certificate_file: str
    key_file: str


class CatalogSettings(Record, frozen=True):
    """Either `sqlite_path` or `etcd_endpoints` ("host:port")."""

    sqlite_path: str | None = None
    etcd_endpoints: tuple[str, ...] = ()
    etcd_tls: TlsSettings | None = None
    etcd_prefix: str = "nearcube/"


class ServiceSettings(Record, frozen=True, kw_only=True):
    """Settings common to controllers and nodes."""

    name: str
    bind_host: str
    port: int
    url: str  # Advertised to peers and clients.
    data_dir: str
    catalog: CatalogSettings
    cluster_token: str
    replica_count: int  # 1 on a one-node cluster, otherwise 2.
    tls: TlsSettings | None = None


class ControllerSettings(ServiceSettings, frozen=True, kw_only=True):
    """Settings of `python -m nearcube.controller`. Timeouts are seconds without a heartbeat."""

    leader_timeout: float = 3.0  # Then a standby takes over.
    node_timeout: float = 5.0  # Then the node is down, and its units are assigned elsewhere.
    node_loss_timeout: float = 30.0  # Then the node is lost, and its objects are repaired or rebuilt.


class NodeSettings(ServiceSettings, frozen=True, kw_only=True):
    """Settings of `python -m nearcube.worker`."""

    worker_count: int
    memory_bytes: int  # Budget for workers and model runners.
    disk_bytes: int | None = None  # Quota for `data_dir`; None is limited by the file system only.
