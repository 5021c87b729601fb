from unittest.mock import AsyncMock

import pytest

from nearcube.controller.garbage import _list_job_roots
from nearcube.errors import ConflictError, NotFoundError, UnavailableError
from nearcube.spec.records import JobRecord
from nearcube.spec.results import JobStatus


@pytest.mark.parametrize(("job_entry", "error_type"), [("entry", ConflictError), (None, UnavailableError)])
async def test_an_absent_plan_is_lost_only_if_its_job_still_exists(job_entry, error_type):
    state = AsyncMock()
    state.nodes.read_record.side_effect = NotFoundError("absent")
    state.view.catalog.get_entry.return_value = job_entry
    with pytest.raises(error_type):
        await _list_job_roots(state, [JobRecord(JobStatus("job", "done", "build", "", 0.0), "", plan="plan")])
