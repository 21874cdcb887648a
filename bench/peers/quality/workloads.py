"""Gives every learner the columns that `job init` selects, and one order of events and labels."""

import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import yaml
from numpy.typing import NDArray

ECSTREAM = Path(__file__).resolve().parents[3] / "bin" / "ecstream"
BOOLEANS = {"yes": 1, "y": 1, "true": 1, "t": 1, "no": 0, "n": 0, "false": 0, "f": 0}
Floats = NDArray[np.float64]


@dataclass(frozen=True)
class Workload:
    """Step i scores the event rows[i], or delivers its label if is_label[i]."""

    events: pd.DataFrame
    job: dict[str, Any]
    rows: NDArray[np.int64]
    is_label: NDArray[np.bool_]

    def iterate_steps(self) -> Iterator[tuple[dict[int, float], int | None]]:
        """Yields the nonzero features by index, and the label, if any, of each step."""
        columns = [self._encode_column(feature) for feature in self.job["features"]]
        indexes = np.column_stack([codes for codes, _ in columns])
        indexes += np.cumsum([0, *indexes.max(axis=0)[:-1] + 1])
        values = np.column_stack([numbers for _, numbers in columns])
        labels = self.events["label"].to_numpy()
        for row, is_label in zip(self.rows, self.is_label, strict=True):
            pairs = zip(indexes[row].tolist(), values[row].tolist(), strict=True)
            features = {index: value for index, value in pairs if value != 0}
            yield features, int(labels[row]) if is_label else None

    def format_examples(self) -> list[str]:
        """Returns each event for Vowpal Wabbit, with numbers in namespace n and text in t."""
        lines = pd.Series("|n", self.events.index)
        texts = pd.Series(" |t", self.events.index)
        for index, feature in enumerate(self.job["features"]):
            codes, values = self._encode_column(feature)
            if feature.get("hashed"):
                texts += np.where(values == 0, "", [f" c{index}={code}" for code in codes])
            else:
                lines += [f" x{index}:{value:.7g}" for value in values]
        return list(lines + texts)

    def _encode_column(self, feature: dict[str, Any]) -> tuple[NDArray[np.int64], Floats]:
        """A text column gets an index for each of its values."""
        column = self.events[feature["name"]]
        if feature.get("hashed"):
            return pd.factorize(column)[0].clip(0), column.notna().to_numpy(float)
        if not pd.api.types.is_numeric_dtype(column):
            column = column.astype(str).str.lower().map(BOOLEANS)
        values = ((column - feature["offset"]) / feature["scale"]).fillna(0)
        return np.zeros(len(column), np.int64), values.to_numpy(float)


def run_command(*arguments: str | Path) -> str:
    return subprocess.check_output([ECSTREAM, *arguments], text=True)


def load_workload(file: Path, time_column: str | None, delay_seconds: float) -> Workload:
    """Without `time_column`, each label follows its event at once."""
    events = pd.read_csv(file)
    times = events[time_column].to_numpy() if time_column else np.arange(len(events))
    labelled_rows = np.flatnonzero(events["label"].notna())
    order = np.argsort(np.concatenate([times, times[labelled_rows] + delay_seconds]), kind="stable")
    rows = np.concatenate([np.arange(len(events)), labelled_rows])[order]
    job = yaml.safe_load(run_command("job", "init", file))
    return Workload(events, job, rows, order >= len(events))
