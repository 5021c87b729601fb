"""Values shared by every process: requests, grids, stamps, plans and records."""
