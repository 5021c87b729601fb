"""Lists of kernel jobs, each of which reads one layer into one plane."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.kernels.jobs import run_jobs
from nearcube.raster.kernels.tables import JOB
from nearcube.raster.kernels.windows import flag_job_blocks
from nearcube.raster.sampling import Sampling
from nearcube.raster.workspace import get_buffer

Jobs = NDArray[np.void]


def create_jobs(job_count: int, **columns: object) -> Jobs:
    """Return an array of JOB records. Omitted fields are 0."""
    jobs = np.zeros(job_count, JOB)
    for name, values in columns.items():
        jobs[name] = values
    return jobs


class JobList:
    """Jobs with their block flags. `windows` has, for each kind of job, the windows that it holds at once."""

    def __init__(self, jobs: Jobs, owners: NDArray[np.int16], windows: Sequence[Sequence[Sampling]]) -> None:
        self.jobs = jobs
        self._scratch_size = max((sum(item.scratch_size for item in items) for items in windows), default=0)
        block_count = max((sum(item.block_count for item in items) for items in windows), default=0)
        self._flags = np.empty(len(jobs) * block_count, np.uint8)
        flag_job_blocks(jobs, owners, self._flags)

    def run_jobs(
        self, owners: NDArray[np.int16], planes: NDArray[Any], nodata: float, is_bilinear: bool = False
    ) -> int:
        """Return the number of jobs that failed."""
        scratch = get_buffer("window", (self._scratch_size,))
        return run_jobs(self.jobs, owners, planes, nodata, scratch, is_bilinear or None)
