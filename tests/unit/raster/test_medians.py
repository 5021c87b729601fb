import numpy as np
import pytest

from nearcube.raster.composites import compute_medians
from nearcube.raster.kernels.tables import NODATA


@pytest.mark.parametrize("depth", range(1, 9))
def test_every_ordering_of_extreme_values_and_nodata(depth):
    values = np.array([NODATA, -32767, 2, 32767], np.int16)
    stack = np.tile(values[np.indices((len(values),) * depth).reshape(depth, -1)], 16 if depth < 3 else 1)
    output = np.empty((1, stack.shape[1]), np.int16)
    compute_medians(stack, np.array([0, depth]), float(NODATA), output)
    expected = np.ma.median(np.ma.masked_equal(stack.astype(float), NODATA), axis=0)
    np.testing.assert_array_equal(output[0], np.rint(expected.filled(NODATA)))
