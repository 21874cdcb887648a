"""The gRPC channels of a client, which follow its TLS files and outlast a DNS outage."""

import threading
from typing import NamedTuple

import grpc

from ecstream._hosts import format_dns_target, select_target
from ecstream._tls import ClientCredentials
from ecstream.config import ClientConfig

UNARY_CONNECTION_INDEX = -1
_CLOSE_TIMEOUT_SECONDS = 0.05
# A silent connection is replaced after twice this time. TCP alone would resume it up to 2 minutes
# after a partition.
_KEEPALIVE_MILLIS = 10_000
# gRPC's ping times out even while data arrives, which would close a stream on a slow link. So only
# TCP must acknowledge the pings of a stream's connection.
_INFINITE_MILLIS = 2**31 - 1
_CHANNEL_OPTIONS = (
    ("grpc.keepalive_time_ms", _KEEPALIVE_MILLIS),
    # gRPC sets TCP_USER_TIMEOUT to this.
    ("grpc.keepalive_timeout_ms", _KEEPALIVE_MILLIS),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 2000),
    # A restarted node can have a new IP address. The default is 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 500),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    # By default gRPC sends even loopback connections to the http_proxy of the environment.
    ("grpc.enable_http_proxy", 0),
    ("grpc.service_config_disable_resolution", 1),
    ("grpc.max_receive_message_length", 256 << 20),
)


class _Settings(NamedTuple):
    target: str
    credentials: grpc.ChannelCredentials | None


class Channels:
    """One channel, and so one TCP connection, per address and connection index."""

    def __init__(self, config: ClientConfig) -> None:
        self._credentials = None if config.tls is None else ClientCredentials(config.tls)
        # Without a cluster id, another cluster may have taken the last addresses of a name.
        self._select_target = format_dns_target if config.cluster_id is None else select_target
        self._channels: dict[tuple[str, int], tuple[grpc.Channel, _Settings]] = {}
        self._unavailable_addresses: set[str] = set()
        self._is_closed = False

    def get_channel(self, address: str, connection_index: int) -> grpc.Channel:
        if address in self._unavailable_addresses and not self._is_closed:
            self._unavailable_addresses.discard(address)
            self._close_outdated_channels(address)
        key = (address, connection_index)
        if key not in self._channels:
            settings = self._read_settings(address)
            self._channels[key] = (_create_channel(*key, settings), settings)
        return self._channels[key][0]

    def record_status(self, address: str, code: grpc.StatusCode) -> None:
        """After UNAVAILABLE, the next call gets the current target and TLS files. Thread-safe."""
        if code == grpc.StatusCode.UNAVAILABLE:
            self._unavailable_addresses.add(address)

    def close_channel(self, address: str, connection_index: int) -> None:
        if entry := self._channels.pop((address, connection_index), None):
            _close_channel(entry[0])

    def retain_addresses(self, addresses: list[str]) -> None:
        for key in [key for key in self._channels if key[0] not in addresses]:
            self.close_channel(*key)

    def close(self) -> None:
        self._is_closed = True
        for channel, _ in list(self._channels.values()):
            _close_channel(channel)

    def _read_settings(self, address: str) -> _Settings:
        credentials = None if self._credentials is None else self._credentials.read_current()
        return _Settings(self._select_target(address), credentials)

    def _close_outdated_channels(self, address: str) -> None:
        """Leaves a channel for unary calls, so that none is created after `close`."""
        current = self._read_settings(address)
        for key, (_, settings) in list(self._channels.items()):
            if key[0] == address and settings != current:
                self.close_channel(*key)
        self.get_channel(address, UNARY_CONNECTION_INDEX)


def _create_channel(address: str, connection_index: int, settings: _Settings) -> grpc.Channel:
    is_unary = connection_index == UNARY_CONNECTION_INDEX
    options = (
        *_CHANNEL_OPTIONS,
        ("grpc.http2.ping_timeout_ms", _KEEPALIVE_MILLIS if is_unary else _INFINITE_MILLIS),
        # TLS verifies this name, whichever the target is.
        ("grpc.default_authority", address),
    )
    if settings.credentials is None:
        return grpc.insecure_channel(settings.target, options)
    return grpc.secure_channel(settings.target, settings.credentials, options)


def _close_channel(channel: grpc.Channel) -> None:
    """Uses a thread, since gRPC waits for a write in progress until the node reads it."""
    thread = threading.Thread(target=channel.close, name="ecstream-closer", daemon=True)
    thread.start()
    thread.join(_CLOSE_TIMEOUT_SECONDS)
