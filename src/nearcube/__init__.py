"""Analysis-ready cubes and per-cell predictions, built on the machines that store the imagery."""
