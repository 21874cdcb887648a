"""The faults of README.md."""

import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from clients import append_record
from cluster import Cluster, Node
from flood import fill_backlog
from installation import COMMAND, NEXT_COMMAND, run_command
from load import Load
from network import drop_packets
from targets import merge_groups, select_target
from workload import SINGLE_TARGETS

# The cluster must make progress during a fault of these targets: P5, P8 and P10.
TOLERATED_TARGETS = (*SINGLE_TARGETS, "parity", "zone", "source+processor", "trainer+controller")
SLOW_SYNC_SECONDS = 0.4


class FaultInjector:
    def __init__(self, cluster: Cluster, load: Load, generator: random.Random) -> None:
        self.cluster, self.load, self.generator = cluster, load, generator

    def run_fault(self, fault: str) -> None:
        """Returns once the cluster has recovered from `fault`."""
        action, _, argument = fault.partition(":")
        if action in ("upgrade", "downgrade"):
            self.change_release(action, argument)
        else:
            with self.record_interval(fault):
                self.inject_fault(fault)

    @contextmanager
    def record_interval(self, fault: str) -> Iterator[None]:
        print(time.strftime("%X"), "FAULT", fault, flush=True)
        start_time = time.monotonic_ns()
        yield
        self.load.wait_for_progress()
        self.cluster.wait_for_repair()
        self.load.wait_for_drain()
        append_record(self.load.directory / "faults.csv", fault, os.getloadavg()[0], start_time)

    def change_release(self, action: str, target: str) -> None:
        """Follows the manual's rolling upgrade, with up to r processors of each group at once."""
        nodes = select_target(self.cluster, target, self.generator)
        groups = [[n for n in group if n in nodes] for group in self.cluster.list_groups()]
        count = self.cluster.parity_count
        steps = [[node] for node in nodes if node["role"] != "processor"] + [
            merge_groups([group[index : index + count] for group in groups])
            for index in range(0, max(map(len, groups)), count)
        ]
        for step in self.generator.sample(steps, len(steps)):
            role = step[0]["role"].replace("processor", "parity")
            with self.record_interval(f"{action}:{role}"):
                print_nodes(action, step)
                self.cluster.restart_nodes(step, NEXT_COMMAND if action == "upgrade" else COMMAND)
                time.sleep(5 if role == "source" else 0)

    def inject_fault(self, fault: str) -> None:
        outer_fault, _, inner_fault = fault.partition("&")
        action, _, argument = outer_fault.partition(":")
        cluster, load = self.cluster, self.load

        def wait_during_fault() -> None:
            time.sleep(self.generator.uniform(1, 7 if action in ("pause", "cut") else 3))
            if inner_fault:
                self.inject_fault(inner_fault)
            elif argument.partition("/")[0] in TOLERATED_TARGETS:
                load.wait_for_progress()

        match action:
            case "wait":
                time.sleep(float(argument))
            case "restart-commands":
                load.restart_commands()
            case "flood":
                with fill_backlog(cluster, load):
                    wait_during_fault()
            case "backup":
                append_record(load.directory / "backup.csv", "start")
                run_command("cluster", "backup", cluster.directory, load.directory / "../backup")
                append_record(load.directory / "backup.csv", "end")
            case "resize":
                options = [f"--{option}" for option in argument.split("+")]
                run_command("cluster", "resize", cluster.directory, *options)
                load.wait_for_progress()
                cluster.adopt_nodes()
            case "finalize":
                print(run_command("cluster", "finalize-upgrade", cluster.directory), flush=True)
            case _:
                self.fail_nodes(action, argument, wait_during_fault)

    def fail_nodes(self, action: str, argument: str, wait_during_fault: Callable[[], None]) -> None:
        cluster, generator = self.cluster, self.generator
        targets, _, other_targets = argument.partition("/")
        groups = [select_target(cluster, target, generator) for target in targets.split("+")]
        nodes = merge_groups(groups)
        disks = cluster.list_disks(groups[0])
        print_nodes(action, nodes)
        match action:
            case "pause":
                with cluster.pause_nodes(nodes):
                    wait_during_fault()
            case "stall":
                self.stall_nodes(nodes)
            case "cut" | "lossy":
                names = (other_targets or "all+clients").split("+")
                others = merge_groups([select_target(cluster, name, generator) for name in names])
                others = [node for node in others if node not in nodes]
                with drop_packets(cluster, nodes, others, 100 if action == "cut" else 20):
                    wait_during_fault()
            case "slow":
                with cluster.delay_syncs(nodes, SLOW_SYNC_SECONDS):
                    wait_during_fault()
            case "fill":
                for disk in disks:
                    disk.fill_space()
                wait_during_fault()
                for disk in disks:
                    disk.free_space()
            case "kill":
                cluster.kill_nodes(nodes)
                wait_during_fault()
                cluster.start_nodes(nodes)
            case "power" | "wipe" | "revert":
                if action == "revert":
                    with cluster.pause_nodes(groups[0]):
                        for disk in disks:
                            disk.save_copy()
                    time.sleep(4)
                    self.load.wait_for_progress()
                    cluster.wait_for_repair()
                cluster.cut_power(nodes, generator)
                for disk in disks:
                    if action == "wipe":
                        disk.erase_files()
                    elif action == "revert":
                        disk.restore_copy()
                wait_during_fault()
                cluster.start_nodes(nodes)
            case _:
                raise ValueError(f"unknown action {action!r} in a fault")

    def stall_nodes(self, nodes: list[Node]) -> None:
        """Suspends one or two of `nodes` at a time for up to 0.5 s, for 10 s in all."""
        generator = self.generator
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            stalled = merge_groups([generator.choices(nodes, k=generator.randint(1, 2))])
            with self.cluster.pause_nodes(stalled):
                time.sleep(generator.uniform(0.02, 0.5))
            time.sleep(generator.uniform(0, 0.2))


def print_nodes(action: str, nodes: list[Node]) -> None:
    print(time.strftime("%X"), action, *(node["id"] for node in nodes), flush=True)
