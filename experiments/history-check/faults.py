"""The faults of README.md."""

import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster, Node, run_command

# The cluster must make progress during a fault of these targets: P5, P8 and P10.
TOLERATED_TARGETS = (
    "zone",
    "source",
    "sink",
    "trainer",
    "controller",
    "source+processor",
    "trainer+controller",
)
CLIENTS: Node = {"id": "clients"}
TABLE = "inet ecstream_history_check"
PACKET_MARK = 61000


def select_target(cluster: Cluster, target: str, generator: random.Random) -> list[Node]:
    match target:
        case "all":
            return cluster.nodes
        case "clients":
            return [CLIENTS]
        case "zone":
            return cluster.select_nodes("zone", generator.choice(cluster.nodes)["zone"])
        case "trainers":
            return cluster.find_training_pair()
        case "trainer":
            return [generator.choice(cluster.find_training_pair())]
        case "processors" | "sources" | "sinks" | "controllers":
            return cluster.select_nodes("role", target[:-1])
    return [generator.choice(cluster.select_nodes("role", target))]


def merge_groups(groups: list[list[Node]]) -> list[Node]:
    return list({node["id"]: node for group in groups for node in group}.values())


def format_rule(cluster: Cluster, senders: list[Node], receivers: list[Node]) -> str:
    """Returns the rule that marks the packets of connections from `senders` to `receivers`."""
    group_ids = [os.getgid() if n is CLIENTS else cluster.group_ids[n["id"]] for n in senders]
    addresses = [n[key] for n in receivers for key in ("address", "api_address") if key in n]
    if not addresses:
        return ""
    groups = ", ".join(map(str, group_ids))
    ports = ", ".join(address.rsplit(":", 1)[1] for address in addresses)
    return f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} meta mark set {PACKET_MARK}"


def cut_nodes(
    cluster: Cluster, nodes: list[Node], others: list[Node], action: Callable[[], object]
) -> None:
    """Runs `action` while no connection between the two sides carries the dialer's packets."""
    # The packets are dropped on input, because a drop on output is reported to the sender.
    script = f"""table {TABLE} {{
        chain outgoing {{
            type filter hook output priority 0
            {format_rule(cluster, nodes, others)}
            {format_rule(cluster, others, nodes)}
        }}
        chain incoming {{
            type filter hook input priority 0
            meta mark {PACKET_MARK} counter drop
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        action()
        listing = subprocess.check_output(["nft", f"list table {TABLE}"], text=True)
        if "counter packets 0 " in listing:
            raise RuntimeError(f"the partition has dropped no packet: {listing}")
    finally:
        subprocess.run(["nft", f"delete table {TABLE}"], check=True)


def stall_nodes(cluster: Cluster, nodes: list[Node], generator: random.Random) -> None:
    """Suspends one or two of `nodes` at a time for up to 0.5 s, for 10 s in all."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        stalled = merge_groups([generator.choices(nodes, k=generator.randint(1, 2))])
        cluster.pause_nodes(stalled, partial(time.sleep, generator.uniform(0.02, 0.5)))
        time.sleep(generator.uniform(0, 0.2))


def copy_disks(cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        directory = cluster.directory / node["data_directory"]
        subprocess.run(["cp", "-a", directory, directory.with_suffix(".old")], check=True)


def inject_fault(
    cluster: Cluster, fault: str, generator: random.Random, wait_for_progress: Callable[[], None]
) -> None:
    """Returns once the fault has ended, and its nodes run again."""
    action, _, argument = fault.partition(":")
    if action == "resize":
        print(time.strftime("%X"), "FAULT", fault, flush=True)
        run_command(
            "cluster", "resize", cluster.directory, *(f"--{o}" for o in argument.split("+"))
        )
        wait_for_progress()
        cluster.adopt_nodes()
        return
    targets, _, other_targets = argument.partition("/")
    groups = [select_target(cluster, target, generator) for target in targets.split("+")]
    nodes = merge_groups(groups)
    disk_nodes = [node for node in groups[0] if node["role"] != "processor"]
    print(time.strftime("%X"), "FAULT", fault, *(node["id"] for node in nodes), flush=True)

    def wait_during_fault() -> None:
        time.sleep(generator.uniform(1, 7 if action in ("pause", "cut") else 3))
        if targets in TOLERATED_TARGETS:
            wait_for_progress()

    match action:
        case "pause":
            cluster.pause_nodes(nodes, wait_during_fault)
        case "stall":
            stall_nodes(cluster, nodes, generator)
        case "cut":
            names = (other_targets or "all+clients").split("+")
            others = merge_groups([select_target(cluster, name, generator) for name in names])
            cut_nodes(cluster, nodes, [n for n in others if n not in nodes], wait_during_fault)
        case "kill" | "wipe" | "revert":
            if action == "revert":
                cluster.pause_nodes(disk_nodes, partial(copy_disks, cluster, disk_nodes))
                time.sleep(4)
                wait_for_progress()
                cluster.wait_for_repair()
            cluster.kill_nodes(nodes)
            for node in disk_nodes if action != "kill" else []:
                directory = cluster.directory / node["data_directory"]
                shutil.rmtree(directory)
                if action == "revert":
                    directory.with_suffix(".old").rename(directory)
            wait_during_fault()
            cluster.start_nodes()
        case _:
            raise ValueError(f"unknown action in the fault {fault!r}")
