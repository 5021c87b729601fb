"""Waiting out a catalog outage."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from nearcube.errors import UnavailableError

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

logger = logging.getLogger(__name__)

_RETRY_DELAY = 0.1


async def retry_unavailable(call: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments) -> T:
    """Repeat the idempotent `call` until it does not raise `UnavailableError`."""
    logged_message = None
    while True:
        try:
            return await call(*arguments)
        except UnavailableError as error:
            if str(error) != logged_message:
                logger.info("Waiting for the catalog: %s", logged_message := str(error))
            await asyncio.sleep(_RETRY_DELAY)
