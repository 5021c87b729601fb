"""Cluster configuration, launch and supervision."""
