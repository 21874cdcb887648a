"""The gRPC targets of nodes, which keep the last addresses of a host name while DNS fails."""

import ipaddress
import logging
import os
import socket
import threading
import time

_LOGGER = logging.getLogger("ecstream")
_LOOKUP_INTERVAL_SECONDS = 0.5
# A DNS server that drops queries blocks a lookup for 10 s or more.
_LOOKUP_TIMEOUT_SECONDS = 1


class _Host:
    """Looks up one name on a thread, so that no caller waits for DNS."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._known_addresses: list[str] = []
        self._has_failed = False
        self._start_time = float("-inf")
        self._running = threading.Lock()

    def start_lookup(self) -> None:
        is_due = time.monotonic() - self._start_time >= _LOOKUP_INTERVAL_SECONDS
        if is_due and self._running.acquire(blocking=False):
            self._start_time = time.monotonic()
            threading.Thread(target=self._run_lookup, name="ecstream-resolver", daemon=True).start()

    def list_outage_addresses(self) -> list[str]:
        """Returns the last addresses while lookups fail, and otherwise none."""
        is_late = time.monotonic() - self._start_time > _LOOKUP_TIMEOUT_SECONDS
        is_failing = self._has_failed or (is_late and self._running.locked())
        return self._known_addresses if is_failing else []

    def _run_lookup(self) -> None:
        try:
            records = socket.getaddrinfo(self._name, None, type=socket.SOCK_STREAM)
            self._known_addresses = sorted({str(record[4][0]) for record in records})
            self._has_failed = False
        except (OSError, UnicodeError) as error:
            if self._known_addresses and not self._has_failed:
                _LOGGER.warning(
                    "the DNS lookup of %s failed (%s); the last addresses are %s",
                    self._name,
                    error,
                    self._known_addresses,
                )
            self._has_failed = True
        finally:
            self._running.release()


# Shared by all clients, so that one that opens during a DNS outage has addresses.
_hosts: dict[str, _Host] = {}


def format_dns_target(address: str) -> str:
    return f"dns:///{address}"


def select_target(address: str) -> str:
    """Returns the target of a new channel to `address`, which is host:port.

    An open channel keeps its addresses through a failed lookup, but a new one would have none. So
    while lookups fail, the target lists the last addresses instead of the name.
    """
    name, _, port = address.rpartition(":")
    if not name or _is_literal(name.strip("[]")):
        return format_dns_target(address)
    host = _hosts.setdefault(name, _Host(name))
    host.start_lookup()
    # One target has one address family, and gRPC dials an IPv4-mapped address over IPv4.
    literals = [item if ":" in item else f"::ffff:{item}" for item in host.list_outage_addresses()]
    if not literals:
        return format_dns_target(address)
    return "ipv6:" + ",".join(f"[{literal}]:{port}" for literal in literals)


def _is_literal(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


# A child process has none of the lookup threads. Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_hosts.clear)
