"""A producer's calls and their ranks; Java's SourceCallSet documents each rule."""

from collections.abc import Callable

from ecstream._source_call import SourceCall


class SourceCallSet:
    def __init__(self, source_order: list[int], weight_threshold: int) -> None:
        self._weight_threshold = weight_threshold
        self.by_index = [SourceCall(index) for index in range(len(source_order))]
        self._by_preference = [self.by_index[index] for index in source_order]
        self.by_rank = self._by_preference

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
