"""Compares the served predictions of ecstream, River and Vowpal Wabbit when labels arrive late.

The input is a comma-delimited CSV in time order, with the columns stream, event_id and label.
Every learner gets the same standardized features, and the same order of events and labels.
"""

import argparse
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import vowpalwabbit
import yaml
from numpy.typing import NDArray
from river import linear_model, optim
from sklearn.metrics import log_loss, roc_auc_score

ECSTREAM = Path(__file__).resolve().parents[3] / "bin" / "ecstream"
Floats = NDArray[np.float64]


@dataclass(frozen=True)
class Workload:
    """Step i scores the event rows[i], or delivers its label if is_label[i]."""

    events: pd.DataFrame
    job: dict[str, Any]
    rows: NDArray[np.int64]
    is_label: NDArray[np.bool_]

    def iterate_steps(self) -> Iterator[tuple[list[float], int | None]]:
        """Yields the standardized features and the label, if any, of each step."""
        features = np.column_stack(
            [
                ((self.events[feature["name"]] - feature["offset"]) / feature["scale"]).fillna(0)
                for feature in self.job["features"]
            ]
        )
        labels = self.events["label"].to_numpy()
        for row, is_label in zip(self.rows, self.is_label, strict=True):
            yield features[row].tolist(), int(labels[row]) if is_label else None


def run_command(*arguments: str | Path) -> str:
    return subprocess.check_output([ECSTREAM, *arguments], text=True)


def load_workload(file: Path, time_column: str, delay_seconds: float) -> Workload:
    events = pd.read_csv(file)
    times = events[time_column].to_numpy()
    labelled_rows = np.flatnonzero(events["label"].notna())
    order = np.argsort(np.concatenate([times, times[labelled_rows] + delay_seconds]), kind="stable")
    rows = np.concatenate([np.arange(len(events)), labelled_rows])[order]
    job = yaml.safe_load(run_command("job", "init", file))
    return Workload(events, job, rows, order >= len(events))


def predict_with_ecstream(workload: Workload, max_batch_events: int) -> Floats:
    """Sends each label as a second event to a local cluster."""
    steps = workload.events.iloc[workload.rows].reset_index(drop=True)
    steps["label"] = steps["label"].where(workload.is_label)
    with tempfile.TemporaryDirectory() as directory:
        cluster, job_file, input_file, result_file = (
            Path(directory, name) for name in ("cluster", "job.yaml", "events.csv", "results.csv")
        )
        steps.to_csv(input_file, index=False)
        job_file.write_text(yaml.dump(workload.job | {"batch": {"max_events": max_batch_events}}))
        run_command("cluster", "start", cluster, "--job", job_file)
        try:
            run_command("produce", "--config", cluster, input_file)
            run_command("consume", "--config", cluster, "--output", result_file, "--until-end")
        finally:
            run_command("cluster", "stop", cluster)
        run_command("replay", "--job", job_file, "--input", input_file, "--results", result_file)
        return pd.read_csv(result_file)["probability"].to_numpy()[~workload.is_label]


class RiverModel(linear_model.LogisticRegression):
    """conda-forge's River 0.13.0 fails on float * VectorDict; this computes the same gradient."""

    def _eval_gradient_one(
        self, features: dict[int, float], label: bool, weight: float
    ) -> tuple[dict[int, float], float]:
        residual = weight * self.loss.gradient(y_true=label, y_pred=self._raw_dot_one(features))
        return {index: residual * value for index, value in features.items()}, residual


def predict_with_river(workload: Workload, optimizer: optim.base.Optimizer | None) -> Floats:
    model = RiverModel(optimizer)
    predictions = []
    for values, label in workload.iterate_steps():
        features = dict(enumerate(values))
        if label is None:
            predictions.append(model.predict_proba_one(features)[True])
        else:
            model.learn_one(features, label == 1)
    return np.array(predictions)


def predict_with_vowpal_wabbit(workload: Workload, options: str) -> Floats:
    model = vowpalwabbit.Workspace(f"--quiet --loss_function logistic --link logistic {options}")
    predictions = []
    for values, label in workload.iterate_steps():
        features = "| " + " ".join(f"f{index}:{value:.7g}" for index, value in enumerate(values))
        if label is None:
            predictions.append(model.predict(features))
        else:
            model.learn(f"{2 * label - 1} {features}")
    return np.array(predictions)


LEARNERS: dict[str, Callable[[Workload], Floats]] = {
    **{
        f"ecstream, max_events {count}": partial(predict_with_ecstream, max_batch_events=count)
        for count in (500, 20)
    },
    "River, defaults": partial(predict_with_river, optimizer=None),
    "River, SGD 0.001": partial(predict_with_river, optimizer=optim.SGD(0.001)),
    "River, AdaGrad 0.1": partial(predict_with_river, optimizer=optim.AdaGrad(0.1)),
    "River, AdaGrad 0.03": partial(predict_with_river, optimizer=optim.AdaGrad(0.03)),
    **{
        f"Vowpal Wabbit, {text or 'defaults'}": partial(predict_with_vowpal_wabbit, options=text)
        for text in ("", "-l 0.2", "-l 2", "--adaptive -l 0.1")
    },
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--time-column", required=True, help="Unix time in seconds")
    parser.add_argument("--delay-hours", type=float, required=True)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    workload = load_workload(arguments.file, arguments.time_column, arguments.delay_hours * 3600)
    labels = workload.events["label"].dropna()
    print("| Learner | Log loss | AUC |\n| --- | --- | --- |", flush=True)
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {name: executor.submit(predict, workload) for name, predict in LEARNERS.items()}
        for name, future in futures.items():
            served = future.result()[labels.index]
            loss, auc = log_loss(labels, served), roc_auc_score(labels, served)
            print(f"| {name} | {loss:.4f} | {auc:.4f} |", flush=True)


if __name__ == "__main__":
    main()
