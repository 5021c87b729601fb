"""The client: operations on a cluster as a whole."""

from __future__ import annotations

import os
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Literal, Self

import urllib3

from nearcube.client.connection import READ_TIMEOUT, Connection, quote_segment
from nearcube.client.job import Job
from nearcube.spec.results import JobStatus, PlanSummary

if TYPE_CHECKING:
    from nearcube.client.request_files import RequestInput

_SCAN_TIMEOUT = 86_400.0  # Seconds, for calls that search the archive or read the whole store.


class Client:
    """A connection to a cluster.

    By default the cluster comes from NEARCUBE_URL and NEARCUBE_TOKEN, the file in NEARCUBE_CONFIG, or
    `nearcube/client.toml` in the user's configuration directory. `config` is the path of another such file.
    A request is given as the path of a YAML or JSON file, a `Request`, or a dict with the same keys.
    """

    def __init__(
        self, url: str | None = None, token: str | None = None, config: str | os.PathLike[str] | None = None
    ) -> None:
        self.connection = Connection(url, token, config)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the network connections. Jobs keep running."""
        self.connection.http.close()

    def plan(self, request: RequestInput) -> PlanSummary:
        """Report what `submit` would reuse, fetch and build, without starting a job."""
        summary: PlanSummary = self._post_request("/v1/plan", request, {}, PlanSummary, _SCAN_TIMEOUT)
        return summary

    def submit(self, request: RequestInput, *, trial: int | None = None) -> Job:
        """Start a build. With `trial`, build only that many cells, spread over the region."""
        return self._start_job("/v1/jobs", request, {} if trial is None else {"trial": trial})

    def prefetch(self, request: RequestInput) -> Job:
        """Start a job that fetches the request's imagery into the tile store and builds nothing."""
        return self._start_job("/v1/jobs?kind=prefetch", request, {"model": None})

    def sample(
        self,
        request: RequestInput,
        labels: str | os.PathLike[str],
        *,
        id_column: str | None = None,
        columns: Sequence[str] | None = None,
    ) -> Job:
        """Start a job that extracts the request's features at the points or polygons in the file `labels`.

        The labels replace the request's region and model. `Job.export` collects the table, which has the
        label `columns` (by default, all) and takes its field ids from `id_column`.
        """
        sample = {"labels": os.path.abspath(labels), "id_column": id_column, "columns": columns}
        return self._start_job(
            "/v1/jobs",
            request,
            {"model": None, "region": None, "cells": None, "trial": None, "sample": sample},
        )

    def get_job(self, job_id: str) -> Job:
        """Return a handle on the job `job_id`, without contacting the cluster."""
        return Job(self.connection, job_id)

    def list_jobs(self) -> list[JobStatus]:
        """Return the status of every retained job."""
        return list(self.connection.call("GET", "/v1/jobs", reply_type=list[JobStatus]))

    def get_cluster_status(self) -> dict[str, Any]:
        """Return the state of the nodes, controllers and archives."""
        return dict(self.connection.call("GET", "/v1/cluster"))

    def verify_objects(self, job_id: str | None = None) -> dict[str, Any]:
        """Check every stored copy of the artifacts of `job_id`, or of all objects, against its checksums."""
        body = {} if job_id is None else {"job_id": job_id}
        return dict(self.connection.call("POST", "/v1/verify", body, timeout=_SCAN_TIMEOUT))

    def collect_garbage(self, *, evict_tiles: bool = False, after_recovery: bool = False) -> dict[str, Any]:
        """Delete the objects that no retained job references and, with `evict_tiles`, cached imagery.

        After the catalog has lost records, this is refused until one call sets `after_recovery`.
        """
        body = {"evict_tiles": evict_tiles, "after_recovery": after_recovery}
        return dict(self.connection.call("POST", "/v1/gc", body, timeout=_SCAN_TIMEOUT))

    def create_token(self, user: str, role: Literal["user", "admin"] = "user") -> dict[str, str]:
        """Create a token for `user`. The cluster stores only its digest, so it cannot be shown again."""
        return dict(self.connection.call("POST", "/v1/tokens", {"user": user, "role": role}))

    def list_tokens(self) -> list[dict[str, str]]:
        """Return the user and role of every token."""
        return list(self.connection.call("GET", "/v1/tokens"))

    def revoke_tokens(self, user: str) -> None:
        """Revoke every token of `user`."""
        self.connection.call("DELETE", f"/v1/tokens/{quote_segment(user)}")

    def _start_job(self, path: str, request: RequestInput, overrides: dict[str, Any]) -> Job:
        status = self._post_request(path, request, overrides, JobStatus, READ_TIMEOUT)
        return Job(self.connection, status.job_id, status)

    def _post_request(
        self, path: str, request: RequestInput, overrides: dict[str, Any], reply_type: type, timeout: float
    ) -> Any:
        from nearcube.client.request_files import prepare_submission

        submission = prepare_submission(request, overrides)
        body, content_type = submission.request_json, "application/json"
        if submission.bundle is not None:
            body, content_type = urllib3.encode_multipart_formdata(
                {"request": ("request.json", body), "bundle": ("bundle", submission.bundle)}
            )
        return self.connection.call(
            "POST", path, body, reply_type, content_type=content_type, timeout=timeout
        )
