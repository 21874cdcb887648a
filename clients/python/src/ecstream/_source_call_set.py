"""A producer's calls, their ranks and which are open; Java's SourceCallSet documents each rule."""

from collections.abc import Callable

from ecstream._source_call import SourceCall


class SourceCallSet:
    def __init__(self, source_order: list[int], weight_threshold: int) -> None:
        self._weight_threshold = weight_threshold
        self.by_index = [SourceCall(index) for index in range(len(source_order))]
        self._by_preference = [self.by_index[index] for index in source_order]
        self.by_rank = self._by_preference
        self.by_rank[0].is_healthy = True

    def replace_sources(
        self, source_order: list[int], abort_call: Callable[[int], None], now: int
    ) -> None:
        while len(self.by_index) <= max(source_order):
            self.by_index.append(SourceCall(len(self.by_index)))
        for call in self.by_index:
            if (call in self._by_preference) != (call.index in source_order):
                if call.is_open:
                    abort_call(call.index)
                call.record_close("is joining or leaving the cluster", now)
        self._by_preference = [self.by_index[index] for index in source_order]
        self.rank_calls()

    def rank_calls(self) -> None:
        avoided_ids = {
            source_id
            for call in self._by_preference
            for source_id, weight in call.reported_weights.items()
            if weight <= self._weight_threshold
        }
        self.by_rank = sorted(self._by_preference, key=lambda call: call.source_id in avoided_ids)

    def mark_needed_calls(self, active_call: SourceCall, has_requests: bool, now: int) -> None:
        has_ids = any(call.source_id for call in self.by_rank)
        for call in self.by_rank:
            if call is active_call or call.attempts or (has_ids and not call.source_id):
                call.needed_nanos = now
        requires_health = has_requests or any(call.is_usable(now) for call in self.by_rank)
        if first := _mark_until_working(self.by_rank, requires_health, now):
            later_calls = self.by_rank[self.by_rank.index(first) + 1 :]
            later_calls.sort(key=lambda call: call.zone == first.zone)
            _mark_until_working(later_calls, requires_health, now)


def _mark_until_working(
    calls: list[SourceCall], requires_health: bool, now: int
) -> SourceCall | None:
    for call in calls:
        call.needed_nanos = now
        if not call.has_failed(requires_health, now):
            return call
    return None
