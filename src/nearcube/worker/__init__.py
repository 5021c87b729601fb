"""The node daemon and its worker processes."""
