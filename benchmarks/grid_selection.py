"""CPU time of cell selection. Each answer is checked against points drawn from the region."""

import time

import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.spec.grid import compute_footprints, select_groups
from tests.support.requests import create_features, create_request


def create_regions():
    """Return lists of geometries in EPSG:4326 by name."""
    centres = np.random.default_rng(0).uniform((2, 44), (10, 50), (20_000, 2))
    angles = np.linspace(0, 2 * np.pi, 100_000, endpoint=False)
    radii = 2 + 0.5 * np.sin(7 * angles) + 0.05 * np.sin(500 * angles)
    return {
        "reference": [shapely.box(2, 45, 6.5, 48.3)],
        "largest": [shapely.box(0, 35, 20, 53)],
        "100,000 vertices": [shapely.Polygon(np.c_[6 + radii * np.cos(angles), 46 + radii * np.sin(angles)])],
        "20,000 fields": shapely.buffer(shapely.points(centres), 0.003, quad_segs=5),
        "world": [shapely.box(-180, -90, 180, 90)],
    }


def main():
    for name, geometries in create_regions().items():
        request = create_request(region=create_features(geometries))
        milliseconds = []
        for _ in range(3):
            start = time.thread_time()
            try:
                cells = [cell for group in select_groups(request) for cell in group.cells]
            except InvalidRequestError:
                cells = []
            milliseconds.append(round(1000 * (time.thread_time() - start)))
        assert bool(cells) == (name != "world")
        if cells:
            vertices = shapely.points(shapely.get_coordinates(geometries)[::50])
            points = np.concatenate([vertices, shapely.point_on_surface(geometries)])
            matches = shapely.STRtree(compute_footprints(cells)).query(points, "dwithin", 1e-5)[0]
            assert len(np.unique(matches)) == len(points)
        print(f"{name}: {len(cells) or 'too many'} cells, CPU ms {milliseconds}")


if __name__ == "__main__":
    main()
