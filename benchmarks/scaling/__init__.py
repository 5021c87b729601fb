"""Benchmarks of clusters that already run, against a simulated archive that already runs."""
