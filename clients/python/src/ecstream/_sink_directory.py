"""The newest list of sink pairs. Java's SinkDirectory documents the rules."""

from collections.abc import Sequence
from copy import deepcopy

from ecstream.v1.ecstream_pb2 import SinkPair, SubscribeResponse


def _merge_addresses(
    pairs: list[SinkPair], sender_address: str, response: SubscribeResponse
) -> list[SinkPair]:
    numbers_by_address: dict[str, int] = {}
    for pair in [*pairs, *response.sink_pairs]:
        for address in pair.addresses:
            numbers_by_address.setdefault(address, pair.number)
    for pair in response.sink_pairs:
        if sender_address in pair.addresses:
            numbers_by_address[sender_address] = pair.number
    merged = deepcopy(pairs)
    for pair in merged:
        pair.addresses[:] = [
            address for address, number in numbers_by_address.items() if number == pair.number
        ]
    return merged


class SinkDirectory:
    def __init__(self, addresses: Sequence[str]) -> None:
        self._configured_addresses = list(dict.fromkeys(addresses))
        self._uses_configured_addresses = True
        self._listed_pairs: list[SinkPair] = []
        self.version = 0
        self.pairs = [SinkPair(addresses=self._configured_addresses)]

    def list_addresses(self) -> list[str]:
        return [address for pair in self.pairs for address in pair.addresses]

    def replace_pairs(self, sender_address: str, response: SubscribeResponse) -> bool:
        """Like `update_pairs`, but also takes a list whose version is not higher."""
        if response.sink_pairs:
            self.version = 0
        return self.update_pairs(sender_address, response)

    def update_pairs(self, sender_address: str, response: SubscribeResponse) -> bool:
        """Returns whether `response` has changed the pairs."""
        if not response.sink_pairs or response.sink_pairs_version < self.version:
            return False
        if response.sink_pairs_version > self.version:
            self.version = response.sink_pairs_version
            self._listed_pairs = list(response.sink_pairs)
        else:
            merged = _merge_addresses(self._listed_pairs, sender_address, response)
            if merged == self._listed_pairs:
                return False
            self._listed_pairs = merged
        previous_pairs, self.pairs = self.pairs, deepcopy(self._listed_pairs)
        first = self.pairs[0]
        self._uses_configured_addresses &= (
            len(self.pairs) == 1
            and first.number == response.sink_pair
            and not set(first.addresses) > set(self._configured_addresses)
        )
        if self._uses_configured_addresses:
            addresses = self._configured_addresses
            if not set(addresses).isdisjoint(first.addresses):
                addresses = list(dict.fromkeys([*addresses, *first.addresses]))
            first.addresses[:] = addresses
        return self.pairs != previous_pairs
