"""Compares the served predictions of ecstream, River and Vowpal Wabbit when labels arrive late.

The input is a comma-delimited CSV in time order, with the columns stream, event_id and label.
"""

import argparse
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pandas as pd
import yaml
from peers import predict_with_river, predict_with_vowpal_wabbit
from river import optim
from sklearn.metrics import log_loss, roc_auc_score
from workloads import Floats, Workload, load_workload, run_command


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
