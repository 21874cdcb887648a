"""A real cluster on this machine, and generated events for it."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd

from ecstream import ClientConfig

COMMAND = Path(__file__).resolve().parents[3] / "bin" / "ecstream"
FEATURE_NAMES = [f"x{index}" for index in range(6)]
OFFSET = 50.0
SCALE = 10.0


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(
        [COMMAND, *arguments], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def generate_frame(row_count: int, seed: int) -> pd.DataFrame:
    """Returns events of one fixed logistic model; some labels and feature values are missing."""
    generator = np.random.default_rng(seed)
    standardized = generator.normal(size=(row_count, len(FEATURE_NAMES)))
    margins = standardized @ np.linspace(-1, 1.5, len(FEATURE_NAMES)) - 0.8
    labels = (generator.logistic(size=row_count) < margins).astype(float)
    labels[generator.random(row_count) < 0.1] = np.nan
    standardized[generator.random(standardized.shape) < 0.02] = np.nan
    return pd.DataFrame(standardized * SCALE + OFFSET, columns=FEATURE_NAMES).assign(
        stream=generator.choice(["Köln", "", "port-7"], row_count),
        event_id=np.arange(row_count) + (seed << 40),
        label=labels,
    )


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_file = directory / "cluster.yaml"

    def read_config(self, identity: str = "client") -> ClientConfig:
        return ClientConfig.read_file(self.config_file, identity)

    def get_pids(self) -> dict[str, int]:
        status = json.loads(run_command("cluster", "status", self.directory, "--json"))
        return {node["id"]: node["pid"] for node in status["nodes"]}

    @contextmanager
    def inject_fault(self, pids: list[int], fault: signal.Signals) -> Iterator[None]:
        """Kills or pauses nodes of this cluster, and brings them back afterwards."""
        for pid in pids:
            os.kill(pid, fault)
        try:
            yield
        finally:
            if fault == signal.SIGSTOP:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            run_command("cluster", "start", self.directory)


@contextmanager
def start_cluster(
    directory: Path,
    *options: str,
    optimizer: dict[str, object] | None = None,
    features: object = None,
) -> Iterator[LocalCluster]:
    job = {
        "features": features
        or [{"name": name, "offset": OFFSET, "scale": SCALE} for name in FEATURE_NAMES],
        "optimizer": optimizer or {"type": "sgd"},
    }
    job_file = directory / "job.json"
    job_file.write_text(json.dumps(job))
    cluster = LocalCluster(directory / "cluster")
    try:
        run_command(
            "cluster", "start", cluster.directory, "--job", job_file, "--code", "2+1", *options
        )
        yield cluster
    finally:
        run_command("cluster", "stop", cluster.directory)
