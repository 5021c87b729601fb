"""Seeded benchmarks that check their answers. Run one with `python -m benchmarks.NAME --help`."""
