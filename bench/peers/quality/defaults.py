"""Prints the log loss of each learner on the files of datasets.py."""

import argparse
import re
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pandas as pd
from datasets import HELD_OUT_SETS, TIME_COLUMN, TUNING_SETS
from peers import predict_with_river, predict_with_vowpal_wabbit
from sklearn.metrics import log_loss
from workloads import load_workload, run_command

GROUPS = {"tuning": TUNING_SETS, "held-out": HELD_OUT_SETS}
HEADER = (
    "Data set | Rows | Numeric columns | Text columns | Label delay | Base rate | ecstream | River"
    " | Vowpal Wabbit | Vowpal Wabbit, tuned"
)


def format_row(group: str, index: int) -> str:
    dataset = GROUPS[group][index]
    delay = dataset.label_delay
    options = ["--label-delay", delay, "--time-column", TIME_COLUMN] if delay else []
    with tempfile.TemporaryDirectory() as directory:
        file = Path(directory, "events.csv")
        dataset.load_frame().to_csv(file, index=False)
        report = run_command("run", file, *options)
        delay_seconds = pd.Timedelta((delay or "0s").replace("d", "D")).total_seconds()
        workload = load_workload(file, TIME_COLUMN if delay else None, delay_seconds)
    model_loss, base_loss = re.findall(r"log loss +(\S+) +(\S+)", report)[0]
    labels = workload.events["label"].dropna()
    intercept = workload.job["initial_model"]["intercept"]
    text_count = sum("hashed" in feature for feature in workload.job["features"])
    tuned_options = [
        f"--constant={intercept} -l {rate} {crosses}"
        for rate in (0.25, 0.5, 1)
        for crosses in (("", "-q tt") if text_count > 1 else ("",))
    ]
    river_loss, *vowpal_wabbit_losses = (
        log_loss(labels, served[labels.index])
        for served in [
            predict_with_river(workload, None),
            *(predict_with_vowpal_wabbit(workload, options) for options in ["", *tuned_options]),
        ]
    )
    cells = [
        dataset.name,
        f"{len(workload.events):,}",
        str(len(workload.job["features"]) - text_count),
        str(text_count),
        delay or "",
        base_loss,
        model_loss,
        f"{river_loss:.4f}",
        f"{vowpal_wabbit_losses[0]:.4f}",
        f"{min(vowpal_wabbit_losses):.4f}",
    ]
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group", choices=GROUPS)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    print(f"| {HEADER} |", flush=True)
    with ProcessPoolExecutor(arguments.processes) as executor:
        indexes = range(len(GROUPS[arguments.group]))
        for row in executor.map(partial(format_row, arguments.group), indexes):
            print(f"| {row} |", flush=True)


if __name__ == "__main__":
    main()
