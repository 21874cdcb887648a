"""A local cluster whose nodes are child processes, as under a service manager."""

import json
import os
import random
import re
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import yaml
from ecstream import AdminClient, ClientConfig

from disks import NORMAL_SYNC_SECONDS, Disk
from installation import COMMAND, TIMEOUT_SECONDS, run_command

Node = dict[str, Any]
# Each node runs under its own group id, by which nftables recognizes its sockets.
FIRST_GROUP_ID = 61000


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError(f"no {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.2)
    if (seconds := time.monotonic() - start_time) > 5:
        print(time.strftime("%X"), f"waited {seconds:.0f} s for {description}", flush=True)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config = directory / "cluster.yaml"
        self.nodes: list[Node] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.group_ids: dict[str, int] = {}
        self.disks: dict[str, Disk] = {}
        self.commands: dict[str, Path] = {}
        self.parity_count = 0

    def adopt_nodes(self) -> None:
        """Restarts as child processes the nodes that `cluster start` or `resize` has started."""
        statuses = json.loads(run_command("cluster", "status", self.directory, "--json"))["nodes"]
        for status in statuses:
            if status["pid"]:
                os.kill(status["pid"], signal.SIGKILL)
        time.sleep(1)
        document = yaml.safe_load(self.config.read_text())
        self.nodes, self.parity_count = document["nodes"], document["code"]["parity_pieces"]
        for node_id in self.processes.keys() - {node["id"] for node in self.nodes}:
            self.kill_nodes([{"id": node_id}])
        for node in self.nodes:
            if node["role"] != "processor" and node["id"] not in self.disks:
                self.disks[node["id"]] = Disk(self.directory / node["data_directory"])
        self.start_nodes(self.nodes)

    def start_nodes(self, nodes: list[Node]) -> None:
        """Starts those of `nodes` that were killed, and waits until each has been healthy."""
        for node in nodes:
            node_id = node["id"]
            if node_id not in self.processes:
                command = self.commands.get(node_id, COMMAND)
                group_id = self.group_ids.setdefault(node_id, FIRST_GROUP_ID + len(self.group_ids))
                with (self.directory / f"{node_id}.log").open("a") as log:
                    self.processes[node_id] = subprocess.Popen(
                        [command, "node", "--config", self.config, "--id", node_id],
                        stdout=log,
                        stderr=log,
                        group=group_id,
                    )
        for node in nodes:
            wait_until(f"health of {node['id']}", partial(self.is_healthy, node))

    def is_healthy(self, node: Node) -> bool:
        for node_id, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{node_id} has exited with {process.returncode}")
        try:
            self.fetch_page(node, "health")
        except OSError:
            return False
        return True

    def stop_nodes(self) -> None:
        self.kill_nodes([{"id": node_id} for node_id in self.processes])
        run_command("cluster", "stop", self.directory)

    def select_nodes(self, key: str, value: str) -> list[Node]:
        return [node for node in self.nodes if node[key] == value]

    def list_holders(self) -> list[Node]:
        return self.select_nodes("role", "source") + self.select_nodes("role", "sink")

    def list_groups(self) -> list[list[Node]]:
        processors = self.select_nodes("role", "processor")
        indexes = sorted({node["group"] for node in processors})
        return [[node for node in processors if node["group"] == index] for index in indexes]

    def list_disks(self, nodes: list[Node]) -> list[Disk]:
        return [self.disks[node["id"]] for node in nodes if node["id"] in self.disks]

    def restart_nodes(self, nodes: list[Node], command: Path) -> None:
        for node in nodes:
            self.processes[node["id"]].terminate()
            self.commands[node["id"]] = command
        for node in nodes:
            self.processes.pop(node["id"]).wait(TIMEOUT_SECONDS)
        self.start_nodes(nodes)

    def cut_power(self, nodes: list[Node], generator: random.Random) -> None:
        """Kills `nodes`. Each disk loses its page cache, and all or half of its unsynced blocks."""
        disks = self.list_disks(nodes)
        running_nodes = [node for node in nodes if node["id"] in self.processes]
        # The cut then interrupts syncs.
        for disk in disks:
            disk.set_sync_time(1)
        time.sleep(generator.uniform(0, 0.04))
        # A node must not see the success of a sync after the cut.
        for node in running_nodes:
            self.processes[node["id"]].kill()
        for disk in disks:
            disk.cut_power()
        self.kill_nodes(running_nodes)
        block_counts = [disk.restore_power(generator.choice([50, 100])) for disk in disks]
        print(time.strftime("%X"), "lost unsynced blocks:", *block_counts, flush=True)

    @contextmanager
    def delay_syncs(self, nodes: list[Node], seconds: float) -> Iterator[None]:
        for disk in self.list_disks(nodes):
            disk.set_sync_time(seconds)
        yield
        for disk in self.list_disks(nodes):
            disk.set_sync_time(NORMAL_SYNC_SECONDS)

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.processes[node["id"]].kill()
        for node in nodes:
            self.processes.pop(node["id"]).wait()

    @contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        for node in nodes:
            self.processes[node["id"]].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                self.processes[node["id"]].send_signal(signal.SIGCONT)

    def open_admin(self) -> AdminClient:
        return AdminClient(ClientConfig.read_file(self.config, identity="admin"))

    def read_subscription(self, name: str, path: Path) -> None:
        options = ["--subscription", name, "--until-end", "--output", path]
        run_command("consume", "--config", self.config, *options)

    def fetch_page(self, node: Node, path: str) -> str:
        tls = self.directory / "tls"
        context = ssl.create_default_context(cafile=tls / "ca.pem")
        context.load_cert_chain(tls / "client.pem", tls / "client.key")
        url = f"https://{node['http_address']}/{path}"
        with urllib.request.urlopen(url, context=context, timeout=60) as response:
            return str(response.read().decode())

    def read_metric(self, node: Node, name: str, label: str = "") -> float:
        pattern = rf"^(?:ecstream_)?{name}({{.*}})? (\S+)$"
        samples = re.findall(pattern, self.fetch_page(node, "metrics"), re.MULTILINE)
        values = [float(value) for labels, value in samples if label in labels]
        if not values:
            raise LookupError(f"{node['id']} has no metric {name} with the label {label!r}")
        return sum(values)

    def find_training_pair(self) -> list[Node]:
        """Returns the pair whose sinks train on the most events within 0.5 s."""
        sinks = self.select_nodes("role", "sink")
        counts = [-self.read_metric(sink, "sink_trained_events_total") for sink in sinks]
        time.sleep(0.5)
        for index, sink in enumerate(sinks):
            counts[index] += self.read_metric(sink, "sink_trained_events_total")
        first_index = counts.index(max(counts)) // 2 * 2
        return sinks[first_index : first_index + 2]

    def wait_for_repair(self) -> None:
        self.start_nodes(self.nodes)
        for node in self.list_holders():
            wait_until(
                f"repair at {node['id']}",
                lambda node=node: self.read_metric(node, "under_replicated_events") == 0,  # type: ignore[misc]
            )
