"""The shared catalog: one key-value interface with SQLite and etcd back ends."""
