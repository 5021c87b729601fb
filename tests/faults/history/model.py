"""The models that the workload uploads. The checker imports the same functions to summarize what it reads."""

import json
import os
import socket
import time
import uuid
import zlib
from pathlib import Path

import numpy as np

REVISION = 0  # The workload rewrites this line to make a model with other code and the same version label.


def digest_plane(values):
    return zlib.crc32(np.nan_to_num(np.rint(values), nan=-32768).astype("<i4").tobytes())


def summarize_arrays(epsg, first_centre, dates, arrays):
    """Return a cube's position, dates and a digest of each time step of `arrays`, in stored units."""
    digests = {name: [digest_plane(plane) for plane in values] for name, values in arrays.items()}
    return {"position": [epsg, *map(round, first_centre)], "dates": list(map(str, dates)), **digests}


def summarize_cube(cube):
    arrays = {
        name: variable.values * (10000.0 if name in cube.data_vars else 1.0)
        for name, variable in cube.variables.items()
        if variable.ndim == 3
    }
    dates = cube["time"].values.astype("datetime64[D]")
    return summarize_arrays(int(cube["spatial_ref"]), (float(cube.x[0]), float(cube.y[0])), dates, arrays)


def create_raster(summary, shape, revision, parameter):
    """Return pixels that depend on every argument."""
    seed = zlib.crc32(json.dumps([summary, revision, parameter], sort_keys=True).encode())
    return np.random.default_rng(seed).integers(0, 10000, shape).astype("float32")


def is_rejected(position):
    """Return whether `predict_or_raise` raises for the cell at `position`."""
    return zlib.crc32(json.dumps(position).encode()) % 4 == 0


def predict_raster(cube, parameter):
    return create_raster(summarize_cube(cube), (cube.sizes["y"], cube.sizes["x"]), REVISION, parameter)


def predict_or_raise(cube, parameter):
    if is_rejected(summarize_cube(cube)["position"]):
        raise ValueError("the model rejects this cell")
    return predict_raster(cube, parameter)


def get_node_age():
    """Return the seconds since the start of the node daemon, which leads this process group."""
    start_ticks = int(Path(f"/proc/{os.getpgrp()}/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


def predict_nonce(cube, parameter, label, log_address):
    """Return a new answer at each invocation, after the invocation log has confirmed it."""
    summary, nonce = summarize_cube(cube), f"n{uuid.uuid4().hex}"
    with socket.create_connection(tuple(log_address)) as connection:
        entry = {"label": label, "position": summary["position"], "nonce": nonce, "node_age": get_node_age()}
        connection.sendall(json.dumps(entry | {"host": connection.getsockname()[0]}).encode() + b"\n")
        connection.recv(1)
    time.sleep(0.1)  # Keeps units in progress for long enough that faults interrupt them.
    return {"nonce": nonce, "inputs": digest_plane(create_raster(summary, (4, 4), REVISION, parameter))}
