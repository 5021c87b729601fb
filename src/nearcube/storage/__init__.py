"""Durable objects: files with completion markers, replication and fenced commits."""
