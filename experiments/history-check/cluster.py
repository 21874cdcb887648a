"""A local cluster whose nodes are child processes, as under a service manager."""

import json
import os
import re
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import yaml

Node = dict[str, Any]
COMMAND = Path(__file__).resolve().parents[2] / "bin" / "ecstream"
TIMEOUT_SECONDS = 180
# Each node runs under its own group id, by which nftables recognizes its sockets.
FIRST_GROUP_ID = 61000


def run_command(*arguments: object) -> str:
    return subprocess.run(
        [COMMAND, *map(str, arguments)],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
    ).stdout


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

    def adopt_nodes(self) -> None:
        """Restarts as child processes the nodes that `cluster start` or `resize` has started."""
        statuses = json.loads(run_command("cluster", "status", self.directory, "--json"))["nodes"]
        for status in statuses:
            if status["pid"]:
                os.kill(status["pid"], signal.SIGKILL)
        time.sleep(1)
        self.nodes = yaml.safe_load(self.config.read_text())["nodes"]
        for node_id in self.processes.keys() - {node["id"] for node in self.nodes}:
            self.kill_nodes([{"id": node_id}])
        self.start_nodes()

    def start_nodes(self) -> None:
        """Starts the nodes that were killed, and waits until each has been healthy."""
        for node in self.nodes:
            node_id = node["id"]
            if node_id not in self.processes:
                group_id = self.group_ids.setdefault(node_id, FIRST_GROUP_ID + len(self.group_ids))
                with (self.directory / f"{node_id}.log").open("a") as log:
                    self.processes[node_id] = subprocess.Popen(
                        [COMMAND, "node", "--config", self.config, "--id", node_id],
                        stdout=log,
                        stderr=log,
                        group=group_id,
                    )
        for node in self.nodes:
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

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.processes[node["id"]].kill()
        for node in nodes:
            self.processes.pop(node["id"]).wait()

    def pause_nodes(self, nodes: list[Node], action: Callable[[], object]) -> None:
        """Runs `action` while `nodes` are suspended."""
        for node in nodes:
            self.processes[node["id"]].send_signal(signal.SIGSTOP)
        try:
            action()
        finally:
            for node in nodes:
                self.processes[node["id"]].send_signal(signal.SIGCONT)

    def fetch_page(self, node: Node, path: str) -> str:
        tls = self.directory / "tls"
        context = ssl.create_default_context(cafile=tls / "ca.pem")
        context.load_cert_chain(tls / "client.pem", tls / "client.key")
        url = f"https://{node['http_address']}/{path}"
        with urllib.request.urlopen(url, context=context, timeout=60) as response:
            return str(response.read().decode())

    def read_metric(self, node: Node, name: str, label: str = "") -> float:
        pattern = rf"^ecstream_{name}({{.*}})? (\S+)$"
        samples = re.findall(pattern, self.fetch_page(node, "metrics"), re.MULTILINE)
        values = [float(value) for labels, value in samples if label in labels]
        if not values:
            raise LookupError(f"{node['id']} has no metric {name} with the label {label!r}")
        return sum(values)

    def find_training_pair(self) -> list[Node]:
        """Returns the pair whose sinks train on the most events within 2 s."""
        sinks = self.select_nodes("role", "sink")
        counts = [-self.read_metric(sink, "sink_trained_events_total") for sink in sinks]
        time.sleep(2)
        for index, sink in enumerate(sinks):
            counts[index] += self.read_metric(sink, "sink_trained_events_total")
        first_index = counts.index(max(counts)) // 2 * 2
        return sinks[first_index : first_index + 2]

    def wait_for_repair(self) -> None:
        self.start_nodes()
        holders = self.select_nodes("role", "source") + self.select_nodes("role", "sink")
        for node in holders:
            wait_until(
                f"repair at {node['id']}",
                lambda node=node: self.read_metric(node, "under_replicated_events") == 0,  # type: ignore[misc]
            )
