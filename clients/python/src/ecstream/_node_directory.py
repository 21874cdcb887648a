"""Follows the changes of a cluster's sources and sinks."""

import contextlib
import threading
from collections.abc import Sequence

import grpc

from ecstream._nodes import Nodes
from ecstream.config import ClientConfig
from ecstream.v1.ecstream_pb2 import ActiveNodes, ListSinksRequest, NodeAddress

_POLL_INTERVAL_SECONDS = 0.5


class NodeDirectory:
    """The addresses of the active nodes of one role; Java's NodeDirectory documents the rule."""

    def __init__(self, configured_addresses: Sequence[str]) -> None:
        self._configured_addresses = list(configured_addresses)
        self._ids_by_address: dict[str, str] = {}
        self._nodes_by_id: dict[str, NodeAddress] = {}
        self._advertised_addresses: dict[str, str] = {}
        self._other_lists: dict[str, ActiveNodes] = {}
        self._latest_list = ActiveNodes()

    def record_list(self, sender_address: str, node_list: ActiveNodes) -> list[str]:
        """Returns the addresses to use from now on."""
        if node_list.epoch > self._latest_list.epoch:
            self._latest_list = node_list
            self._other_lists.clear()
        else:
            self._other_lists[sender_address] = node_list
        if node_list.epoch > 0:
            self._ids_by_address[sender_address] = node_list.sender_id
        for node in node_list.nodes:
            self._ids_by_address[node.api_address] = node.id
            self._nodes_by_id[node.id] = node
            if node.id == node_list.sender_id:
                self._advertised_addresses[sender_address] = node.api_address
        return self.list_addresses()

    def find_node(self, address: str) -> NodeAddress:
        """Returns the node that `address` reaches, or an empty message if that is unknown."""
        return self._nodes_by_id.get(self._ids_by_address.get(address, ""), NodeAddress())

    def list_addresses(self) -> list[str]:
        node_lists = [self._latest_list, *self._other_lists.values()]
        nodes = [node for node_list in node_lists for node in node_list.nodes]
        ids, active_ids = self._ids_by_address, {node.id for node in nodes}
        kept = [
            address
            for address in self._configured_addresses
            if address not in ids or ids[address] in active_ids
        ]
        replaced = {self._advertised_addresses.get(address, address) for address in kept}
        added = [node.api_address for node in nodes if node.api_address not in replaced]
        return list(dict.fromkeys(kept + added))


class SinkWatcher:
    """Keeps `addresses` at the active sinks, with a thread and connections of its own."""

    def __init__(self, config: ClientConfig) -> None:
        self.addresses = list(config.sink_addresses)
        self._config = config
        self._is_closed = threading.Event()
        self._attempts: dict[str, grpc.Future] = {}
        self._thread = threading.Thread(
            target=self._watch_sinks, name="ecstream-watcher", daemon=True
        )
        self._thread.start()

    def request_stop(self) -> None:
        self._is_closed.set()

    def close(self) -> None:
        """Waits until the connections are closed, so that the process may fork."""
        self.request_stop()
        for attempt in self._attempts.values():
            attempt.cancel()
        self._thread.join()

    def _watch_sinks(self) -> None:
        if self._is_closed.wait(_POLL_INTERVAL_SECONDS):
            return
        directory = NodeDirectory(self.addresses)
        with contextlib.closing(Nodes("sink", self.addresses, self._config)) as nodes:
            while True:
                self._attempts = {
                    address: nodes.start_attempt(
                        index, "Results/ListSinks", ListSinksRequest(), _POLL_INTERVAL_SECONDS
                    )
                    for index, address in enumerate(nodes.addresses)
                }
                is_reachable = False
                for address, attempt in self._attempts.items():
                    with contextlib.suppress(grpc.RpcError, grpc.FutureCancelledError):
                        node_list = ActiveNodes.FromString(attempt.result())
                        self.addresses = directory.record_list(address, node_list)
                        is_reachable = True
                if self._is_closed.wait(_POLL_INTERVAL_SECONDS):
                    return
                nodes.set_nodes(self.addresses if is_reachable else nodes.list_fallback_addresses())
