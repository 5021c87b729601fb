"""Other tools on the reference job. Each is run as `python -m benchmarks.peers.NAME JOB.json`."""
