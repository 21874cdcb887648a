"""Loads the record of one phase. README.md describes the files."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

import workload
from workload import Job

RESULT_COLUMNS = ["offset", "batch", "model_version", "stream", "event_id", "label", "probability"]
FLOOD_COLUMNS = ["bound", "backlog_bytes", "resident_bytes", "start_time", "time"]


class ViolationError(Exception):
    """The record contradicts a guarantee."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


@dataclass
class History:
    jobs: list[Job]
    # The exports of the promoted models, by file name.
    promoted_models: dict[str, dict[str, Any]]
    # The results of a `consume` from offset 0, and what every other unfiltered reader has received.
    results: pd.DataFrame
    reads: dict[str, pd.DataFrame]
    sends: pd.DataFrame
    changes: pd.DataFrame
    # Of the filtered subscriptions and shards.
    rows: pd.DataFrame
    positions: pd.DataFrame
    # Of TimedClients.java.
    deliveries: pd.DataFrame
    refusals: pd.DataFrame
    # Each ends at its `time`.
    faults: pd.DataFrame
    floods: pd.DataFrame

    @property
    def is_hashed(self) -> bool:
        return "crosses" in self.jobs[0]


def read_table(path: Path, names: list[str] | None = None) -> pd.DataFrame:
    """Without `names`, the file has a header."""
    return pd.read_csv(path, names=names, float_precision="round_trip", dtype={"label": float})


def read_tables(directory: Path, pattern: str, names: list[str]) -> pd.DataFrame:
    tables = [read_table(path, names) for path in sorted(directory.glob(pattern))]
    return pd.concat(tables, ignore_index=True) if tables else pd.DataFrame(columns=names)


def load_history(directory: Path) -> History:
    job_paths = [directory.parent / f"job-{index}.json" for index in range(workload.JOB_COUNT)]
    reads = {path.stem: read_table(path) for path in directory.glob("read-*.csv")}
    reads |= {path.stem: read_table(path, RESULT_COLUMNS) for path in directory.glob("python-*")}
    return History(
        [json.loads(path.read_text()) for path in job_paths],
        {path.name: json.loads(path.read_text()) for path in directory.parent.glob("promoted-*")},
        reads.pop("read-file-4"),
        reads,
        read_tables(directory, "sends-*", ["producer", "instance", "kind", "start", "end", "time"]),
        read_tables(directory, "changes.csv", ["kind", "argument", "batch", "offset", "time"]),
        read_tables(directory, "rows-*", [*RESULT_COLUMNS, "reader", "instance"]),
        read_tables(directory, "positions-*", ["reader", "instance", "kind", "offset", "time"]),
        read_tables(directory, "deliveries.csv", ["offset", "time"]),
        read_tables(directory, "refusals.csv", ["producer", "problem", "time"]),
        read_tables(directory, "faults.csv", ["fault", "load_average", "start_time", "time"]),
        read_tables(directory, "floods.csv", FLOOD_COLUMNS),
    )
