"""Decides which source gets a request, and when a late one is repeated at another.

It is Java's io.ecstream.protocol.HedgePolicy, which documents each rule. Times are in nanoseconds.
"""

import math
from dataclasses import dataclass

_MARGIN_NANOS = 25e6
_MAX_FAILURE_TIMEOUT_NANOS = 16 * _MARGIN_NANOS
_MAX_WAIT_NANOS = 4 * _MAX_FAILURE_TIMEOUT_NANOS
_SLOWDOWN_FACTOR = 2
_SAMPLE_GAIN = 1 / 8
_STEPS_PER_ITEM = 4
_IDLE_TIME_CONSTANT_NANOS = 1e9
_BASELINE_TIME_CONSTANT_NANOS = 5e9
_BASE_BUDGET_ITEMS = 64.0
_BUDGET_PER_ITEM = 0.05


@dataclass
class _Peer:
    latency_nanos: float = _MARGIN_NANOS
    sample_nanos: float = 0
    awaited_since_nanos: float | None = None
    is_penalized: bool = False


def _compute_limit_nanos(latency_nanos: float) -> float:
    return _MARGIN_NANOS + _SLOWDOWN_FACTOR * latency_nanos


class HedgePolicy:
    def __init__(self, peer_count: int) -> None:
        self._peers = [_Peer() for _ in range(peer_count)]
        # For each peer, the latency to expect from its recent stalls, and the time of that value.
        self._stalls = [(0.0, 0)] * peer_count
        self._baseline_nanos = _MARGIN_NANOS
        self._baseline_sample_nanos = 0
        self._recent_latency_nanos = 0.0
        self._budget_items = _BASE_BUDGET_ITEMS

    def add_peers_up_to(self, peer_count: int, now: int) -> None:
        while len(self._peers) < peer_count:
            self._peers.append(_Peer(self._baseline_nanos, now))
            self._stalls.append((0.0, now))

    def record_send(self, index: int, now: int) -> None:
        peer = self._get_peer(index, now)
        if peer.awaited_since_nanos is None:
            peer.awaited_since_nanos = now

    def record_progress(self, index: int, latency_nanos: int, now: int) -> None:
        self.record_activity(index, now)
        peer = self._peers[index]
        peer.latency_nanos += _SAMPLE_GAIN * (latency_nanos - peer.latency_nanos)
        self._recent_latency_nanos += _SAMPLE_GAIN * (latency_nanos - self._recent_latency_nanos)
        elapsed_nanos = now - self._baseline_sample_nanos
        gain = min(_SAMPLE_GAIN, elapsed_nanos / _BASELINE_TIME_CONSTANT_NANOS)
        self._baseline_sample_nanos = now
        clipped_nanos = min(latency_nanos, _compute_limit_nanos(self._baseline_nanos))
        self._baseline_nanos += gain * (clipped_nanos - self._baseline_nanos)
        self._budget_items -= gain * max(0, self._budget_items - _BASE_BUDGET_ITEMS)

    def record_activity(self, index: int, now: int) -> None:
        self._peers[index] = _Peer(self._get_smoothed_nanos(self._get_peer(index, now), now), now)

    def record_failure(self, index: int, now: int) -> None:
        latency_nanos = max(self._peers[index].latency_nanos, _MAX_FAILURE_TIMEOUT_NANOS)
        self._peers[index] = _Peer(latency_nanos, now, is_penalized=True)

    def record_stall(self, index: int, stall_nanos: int, now: int) -> None:
        if stall_nanos:
            latency_nanos = min(_STEPS_PER_ITEM * stall_nanos, _MAX_FAILURE_TIMEOUT_NANOS)
            self._stalls[index] = (
                max(self._get_stall_latency_nanos(index, now), latency_nanos),
                now,
            )

    def record_item(self) -> None:
        self._budget_items += _BUDGET_PER_ITEM

    def has_budget(self) -> bool:
        return self._budget_items > 0

    def get_baseline_limit_nanos(self) -> int:
        return int(_compute_limit_nanos(self._baseline_nanos))

    def select_peer(self, candidates: list[int], now: int) -> int:
        latencies = {index: self._get_expected_nanos(index, now) for index in candidates}
        limit_nanos = _compute_limit_nanos(min(latencies.values()))
        return next(index for index in candidates if latencies[index] <= limit_nanos)

    def try_hedge(
        self, index: int, alternative_index: int, age_nanos: int, item_count: int, now: int
    ) -> bool:
        limit_nanos = _compute_limit_nanos(self._get_expected_nanos(alternative_index, now))
        is_late = max(age_nanos, self._get_stall_latency_nanos(index, now)) > limit_nanos
        peer = self._peers[index]
        timeout_nanos = min(_MAX_FAILURE_TIMEOUT_NANOS, _compute_limit_nanos(peer.latency_nanos))
        if min(age_nanos, now - peer.sample_nanos) > max(self._recent_latency_nanos, timeout_nanos):
            alternative = self._peers[alternative_index]
            is_untried = alternative.is_penalized and alternative.awaited_since_nanos is None
            return is_late or age_nanos > _MAX_FAILURE_TIMEOUT_NANOS or is_untried
        if not (is_late and self.has_budget()):
            return False
        self._budget_items -= item_count
        return True

    def _get_expected_nanos(self, index: int, now: int) -> float:
        peer = self._get_peer(index, now)
        wait_nanos = 0 if peer.awaited_since_nanos is None else now - peer.awaited_since_nanos
        stall_latency_nanos = self._get_stall_latency_nanos(index, now)
        return max(self._get_smoothed_nanos(peer, now), stall_latency_nanos, wait_nanos)

    def _get_stall_latency_nanos(self, index: int, now: int) -> float:
        latency_nanos, time_nanos = self._stalls[index]
        return latency_nanos * math.exp((time_nanos - now) / _IDLE_TIME_CONSTANT_NANOS)

    def _get_peer(self, index: int, now: int) -> _Peer:
        since_nanos = self._peers[index].awaited_since_nanos
        if since_nanos is not None and now - since_nanos > _MAX_WAIT_NANOS:
            self._peers[index] = _Peer(_MAX_WAIT_NANOS, since_nanos + _MAX_WAIT_NANOS)
        return self._peers[index]

    def _get_smoothed_nanos(self, peer: _Peer, now: int) -> float:
        idle_end_nanos = now if peer.awaited_since_nanos is None else peer.awaited_since_nanos
        weight = math.exp((peer.sample_nanos - idle_end_nanos) / _IDLE_TIME_CONSTANT_NANOS)
        return self._baseline_nanos + weight * (peer.latency_nanos - self._baseline_nanos)
