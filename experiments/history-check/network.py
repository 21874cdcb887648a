"""Partitions and packet loss between the nodes, by nftables."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, Node

CLIENTS: Node = {"id": "clients"}
TABLE = "inet ecstream_history_check"
PACKET_MARK = 61000


def format_rule(cluster: Cluster, senders: list[Node], receivers: list[Node]) -> str:
    """Returns the rule that marks the packets of connections from `senders` to `receivers`."""
    group_ids = [os.getgid() if n is CLIENTS else cluster.group_ids[n["id"]] for n in senders]
    addresses = [n[key] for n in receivers for key in ("address", "api_address") if key in n]
    if not addresses:
        return ""
    groups = ", ".join(map(str, group_ids))
    ports = ", ".join(address.rsplit(":", 1)[1] for address in addresses)
    return f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} meta mark set {PACKET_MARK}"


@contextmanager
def drop_packets(
    cluster: Cluster, nodes: list[Node], others: list[Node], loss_percent: int
) -> Iterator[None]:
    """Drops the dialer's packets of every connection between the two sides."""
    # The packets are dropped on input, because a drop on output is reported to the sender.
    script = f"""table {TABLE} {{
        chain outgoing {{
            type filter hook output priority 0
            {format_rule(cluster, nodes, others)}
            {format_rule(cluster, others, nodes)}
        }}
        chain incoming {{
            type filter hook input priority 0
            meta mark {PACKET_MARK} numgen random mod 100 <= {loss_percent - 1} counter drop
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
        listing = subprocess.check_output(["nft", f"list table {TABLE}"], text=True)
        if "counter packets 0 " in listing:
            raise RuntimeError(f"the rule has dropped no packet: {listing}")
    finally:
        subprocess.run(["nft", f"delete table {TABLE}"], check=True)
