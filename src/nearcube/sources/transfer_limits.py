"""What a node learns about an archive: the concurrency that it tolerates, its latency and its bandwidth."""

import statistics
from collections import deque

from nearcube.sources.transfer_http import Timing

_SUCCESSES_PER_INCREASE = 8
_MAX_SUCCESSES_PER_INCREASE = 4096
_FAILED_INCREASE_FACTOR = 32
_SAMPLE_COUNT = 32
_DURATION_SAMPLE_COUNT = 128
_MIN_BANDWIDTH_SAMPLE_BYTES = 256 << 10  # A smaller body may arrive together with its headers.
_ASSUMED_BYTES_PER_SECOND = 10e6
_MAX_USEFUL_BYTES_PER_SECOND = 60e6  # Every fetched byte is also decoded, at about this rate.
_MAX_REQUEST_COST_BYTES = 16e6


class ConcurrencyLimit:
    """Falls by one for each throttled request, and rises by one after a run of successes.

    Each increase that is throttled at once multiplies the run that the same increase needs next time, so a
    hard cap below the configured one costs a vanishing share of 429 responses.
    """

    def __init__(self) -> None:
        self.maximum = 0
        self._reduction = 0
        self._success_count = 0
        self._is_on_trial = False
        self._required_successes: dict[int, int] = {}  # By the value that the increase leads to.

    @property
    def value(self) -> int:
        """Number of requests that may be in flight."""
        return max(min(1, self.maximum), self.maximum - self._reduction)

    def record_success(self) -> None:
        """Count a request that was served."""
        self._success_count += 1
        if self._is_on_trial and self._success_count >= _SUCCESSES_PER_INCREASE:
            self._is_on_trial = False
        required_count = self._required_successes.get(self.value + 1, _SUCCESSES_PER_INCREASE)
        if self._reduction and self._success_count >= required_count:
            self._reduction -= 1
            self._success_count = 0
            self._is_on_trial = True
        elif self._success_count == _MAX_SUCCESSES_PER_INCREASE:
            self._required_successes.clear()

    def record_throttling(self) -> None:
        """Count a request that was refused for load."""
        if self._is_on_trial:
            required_count = self._required_successes.get(self.value, _SUCCESSES_PER_INCREASE)
            self._required_successes[self.value] = min(
                required_count * _FAILED_INCREASE_FACTOR, _MAX_SUCCESSES_PER_INCREASE
            )
        self._reduction = max(0, min(self._reduction + 1, self.maximum - 1))
        self._success_count = 0
        self._is_on_trial = False


class LinkEstimate:
    """Quantiles over the latest requests."""

    def __init__(self) -> None:
        self._timings: deque[Timing] = deque(maxlen=_SAMPLE_COUNT)
        self._durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._rates: deque[float] = deque(maxlen=_SAMPLE_COUNT)

    @property
    def bytes_per_second(self) -> float | None:
        """Bandwidth of one connection, or None before the first large response."""
        return statistics.median(self._rates) if self._rates else None

    @property
    def request_seconds(self) -> float | None:
        """Mean duration of a request, or None while the samples may be only masks and headers."""
        return statistics.fmean(self._durations) if len(self._durations) == _DURATION_SAMPLE_COUNT else None

    @property
    def request_cost_bytes(self) -> int:
        """Number of bytes that can be transferred and decoded in the time that one more request takes."""
        # The lower quartile, because the first request for a file is often slower than a further one.
        latency = sorted(self._timings)[len(self._timings) // 4].latency if self._timings else 0.0
        rate = min(self.bytes_per_second or _ASSUMED_BYTES_PER_SECOND, _MAX_USEFUL_BYTES_PER_SECOND)
        return int(min(latency * rate, _MAX_REQUEST_COST_BYTES))

    def record_timing(self, timing: Timing) -> None:
        """Add the measurements of one request."""
        self._timings.append(timing)
        self._durations.append(timing.latency + timing.body_seconds)
        if timing.byte_count >= _MIN_BANDWIDTH_SAMPLE_BYTES and timing.body_seconds > 0:
            self._rates.append(timing.byte_count / timing.body_seconds)
