"""A local cluster, and the faults of its nodes."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Node = dict[str, Any]
COMMAND = Path(__file__).resolve().parents[2] / "bin" / "ecstream"
TIMEOUT_SECONDS = 300


def run_command(*arguments: object) -> str:
    return subprocess.run(
        [COMMAND, *map(str, arguments)],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
    ).stdout


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.5)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config = directory / "cluster.yaml"
        self.nodes: list[Node] = []

    def start_nodes(self, *options: object) -> None:
        run_command("cluster", "start", self.directory, *options)
        self.nodes = json.loads(run_command("cluster", "status", self.directory, "--json"))["nodes"]

    def stop_nodes(self) -> None:
        run_command("cluster", "stop", self.directory)

    def select_nodes(self, key: str, value: str) -> list[Node]:
        return [node for node in self.nodes if node[key] == value]

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)

    def pause_nodes(self, nodes: list[Node], action: Callable[[], object]) -> None:
        """Runs `action` while `nodes` are suspended."""
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            action()
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    def wipe_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node["role"] != "processor":
                shutil.rmtree(node["data_directory"])

    def read_metric(self, node: Node, name: str) -> float:
        tls = self.directory / "tls"
        context = ssl.create_default_context(cafile=tls / "ca.pem")
        context.load_cert_chain(tls / "client.pem", tls / "client.key")
        url = f"https://{node['http_address']}/metrics"
        with urllib.request.urlopen(url, context=context, timeout=60) as response:
            text = response.read().decode()
        values = re.findall(rf"^ecstream_{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)
        if not values:
            raise LookupError(f"{node['id']} has no metric {name}")
        return sum(map(float, values))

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
        holders = self.select_nodes("role", "source") + self.select_nodes("role", "sink")
        for node in holders:
            wait_until(
                f"repair at {node['id']}",
                lambda node=node: self.read_metric(node, "under_replicated_events") == 0,  # type: ignore[misc]
            )
