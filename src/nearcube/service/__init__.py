"""Plumbing shared by the daemons: HTTP, TLS, authentication, logs and metrics."""
