"""Checks a record of record.py against the guarantees. Imports nothing of ecstream."""

import argparse
import copy
import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

import reference
import workload
from workload import IDS_PER_PRODUCER, Job

Records = list[dict[str, Any]]


class ViolationError(Exception):
    """The record contradicts a guarantee."""


@dataclass
class History:
    job: Job
    # The results of a `consume` from offset 0, and what every other reader has received.
    results: pd.DataFrame
    reads: dict[str, pd.DataFrame]
    # By producer index.
    records: dict[int, Records]
    event_counts: dict[int, int]


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


def read_records(path: Path) -> Records:
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_results(path: Path) -> pd.DataFrame:
    return pd.read_csv(path, float_precision="round_trip", dtype={"label": float})


def load_history(directory: Path, job: Job) -> History:
    reads = {path.stem: read_results(path) for path in sorted(directory.glob("read-*.csv"))}
    logs = {
        int(path.stem.split("-")[1]): read_records(path) for path in directory.glob("*-?.jsonl")
    }
    event_counts = {index: records[-1]["end"] for index, records in logs.items()}
    records = {index: records for index, records in logs.items() if "kind" in records[0]}
    return History(job, reads.pop("read-file-4"), reads, records, event_counts)


def check_delivery(history: History) -> None:
    """P1, P2, P10, and the producer order of P3."""
    results = history.results
    require_condition(np.array_equal(results["offset"], np.arange(len(results))), "P2 offsets")
    require_condition(len(results) == sum(history.event_counts.values()), "P2 result count")
    event_ids = results["event_id"].to_numpy()
    for index, count in history.event_counts.items():
        actual = event_ids[event_ids // IDS_PER_PRODUCER == index]
        expected = workload.list_event_ids(index, 0, count)
        require_condition(np.array_equal(np.sort(actual), expected), f"P2 events of {index}")
        require_condition(np.array_equal(actual, expected), f"P3 order of producer {index}")
    for index, records in history.records.items():
        lowest = highest = records[0]["end"]
        for record in records:
            if record["kind"] == "send":
                highest = record["end"]
            else:
                is_valid = lowest <= record["end"] <= highest
                require_condition(is_valid, f"P1 sequence of producer {index}: {record}")
                lowest = highest = record["end"]


def check_reads(history: History) -> None:
    """P2: every read of an offset is the same, and only the lagging subscriber repeats any."""
    for name, read in history.reads.items():
        offsets = read["offset"].to_numpy(np.int64)
        require_condition((offsets < len(history.results)).all(), f"P2 extra offset in {name}")
        steps = np.diff(offsets)
        is_contiguous = steps <= 1 if name == "read-lagging" else steps == 1
        require_condition(is_contiguous.all(), f"P2 gap or repeat in {name}")
        expected = history.results.iloc[offsets].reset_index(drop=True)
        require_condition(read.empty or expected.equals(read), f"P2 different result in {name}")
        if name.startswith("read-file"):
            require_condition(offsets[-1] == len(history.results) - 1, f"P2 end of {name}")


def check_real_time_order(history: History) -> None:
    """P3: a send that starts after an acknowledgement is in a later micro-batch."""
    batches = history.results.set_index("event_id")["batch"]
    require_condition(batches.is_monotonic_increasing, "P3 batch numbers")
    timeline = []
    for index, records in history.records.items():
        for record, following in zip(records, [*records[1:], None], strict=True):
            if record["kind"] == "ack":
                timeline.append((record["time"], True, index, record["end"] - 1))
            elif record["kind"] == "send" and following and following["end"] > record["start"]:
                timeline.append((record["time"], False, index, record["start"]))
    acknowledged_batch = -1
    for _, is_ack, index, sequence in sorted(timeline):
        batch = batches[index * IDS_PER_PRODUCER + sequence]
        if is_ack:
            acknowledged_batch = max(acknowledged_batch, batch)
        else:
            require_condition(batch > acknowledged_batch, f"P3 real time of {index}, {sequence}")


def check_model(history: History) -> float:
    """P4 and P6. Returns the largest relative error."""
    results, job = history.results, history.job
    events = workload.create_events(results["event_id"].to_numpy(), "crosses" in job)
    for column in ("stream", "label"):
        require_condition(events[column].equals(results[column]), f"P2 column {column}")
    largest_batch = results["batch"].value_counts().max()
    require_condition(largest_batch <= job["batch"]["max_events"], "P4 size of a micro-batch")
    probabilities, versions = reference.compute_results(job, events, results["batch"].to_numpy())
    require_condition(np.array_equal(versions, results["model_version"]), "P4 model version")
    errors = np.abs(results["probability"].to_numpy() / probabilities - 1)
    wrong_offsets = np.flatnonzero(~(errors <= 1e-9))
    require_condition(not len(wrong_offsets), f"P6 probability at offsets {wrong_offsets[:5]}")
    return float(errors.max())


def check_history(history: History) -> float:
    check_delivery(history)
    check_reads(history)
    check_real_time_order(history)
    return check_model(history)


def check_restore(original: History, directory: Path, restored: pd.DataFrame) -> int:
    """P11: the backup is the original history at one offset. Returns that offset."""
    end_offset = int(restored["offset"].iloc[-1]) + 1
    check_reads(History(original.job, original.results, {"restored": restored}, {}, {}))
    producers = original.results["event_id"][:end_offset] // IDS_PER_PRODUCER
    backup_time = read_records(directory / "original" / "backup.jsonl")[0]["time"]
    for index, record in enumerate(read_records(directory / "restored.jsonl")):
        require_condition(record["end"] == (producers == index).sum(), f"P11 sequence of {index}")
        acks = [r for r in original.records[index] if r["kind"] == "ack"]
        acknowledged_count = max((r["end"] for r in acks if r["time"] < backup_time), default=0)
        require_condition(record["end"] >= acknowledged_count, f"P11 events of {index}")
    return end_offset


def check_detection(history: History) -> None:
    """Fails unless each doctored copy of `history` violates the expected guarantee."""
    row = len(history.results) // 2
    # Two consecutive events of one producer.
    row += int(np.argmax(np.diff(history.results["event_id"][row:]) == 1))
    event_id = history.results.at[row, "event_id"]

    def drop_event(doctored: History) -> None:
        doctored.results = doctored.results.drop(row).reset_index(drop=True)
        doctored.results["offset"] = doctored.results.index

    def repeat_event(doctored: History) -> None:
        doctored.results.at[row + 1, "event_id"] = event_id

    def swap_events(doctored: History) -> None:
        doctored.results.loc[[row, row + 1], "event_id"] = [event_id + 1, event_id]

    def flip_bit(doctored: History) -> None:
        read = doctored.reads["read-lagging"]
        read.at[0, "probability"] = np.nextafter(read.at[0, "probability"], 2)

    def acknowledge_early(doctored: History) -> None:
        next(r for r in reversed(doctored.records[2]) if r["kind"] == "ack")["time"] = 0

    def forget_acknowledgement(doctored: History) -> None:
        doctored.records[2].append({"kind": "open", "end": doctored.event_counts[2] - 1})

    def use_stale_version(doctored: History) -> None:
        doctored.reads.clear()
        doctored.results.at[row, "model_version"] -= 1

    def change_probability(doctored: History) -> None:
        doctored.reads.clear()
        doctored.results.at[row, "probability"] *= 1 + 3e-9

    cases: list[tuple[Callable[[History], None], str]] = [
        (drop_event, "P2 result count"),
        (repeat_event, "P2 events"),
        (swap_events, "P3 order"),
        (flip_bit, "P2 different"),
        (acknowledge_early, "P3 real time"),
        (forget_acknowledgement, "P1 sequence"),
        (use_stale_version, "P4 model version"),
        (change_probability, "P6 probability"),
    ]
    for change_history, expected_prefix in cases:
        doctored = copy.deepcopy(history)
        change_history(doctored)
        try:
            check_history(doctored)
            message = "no violation"
        except ViolationError as violation:
            message = str(violation)
        if not message.startswith(expected_prefix):
            raise AssertionError(f"{change_history.__name__}: {message}, not {expected_prefix}")
        print(f"detected {change_history.__name__}: {message}")


def report_history(history: History, directory: Path) -> None:
    max_error = check_history(history)
    summary = {
        "result_count": len(history.results),
        "batch_count": history.results["batch"].nunique(),
        "reread_counts": {name: len(read) for name, read in history.reads.items()},
        "open_count": sum(r["kind"] == "open" for rs in history.records.values() for r in rs),
        "max_relative_error": max_error,
    }
    print(directory.name, json.dumps(summary), flush=True)
    history.results.to_csv(directory / "results.csv", index=False)
    event_ids = np.sort(history.results["event_id"].to_numpy())
    workload.write_input(directory / "input.csv", event_ids, "crosses" in history.job)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--doctor", action="store_true", help="also check doctored copies")
    options = parser.parse_args()
    directory = options.directory
    job = json.loads((directory / "job.json").read_text())
    original = load_history(directory / "original", job)
    report_history(original, directory / "original")
    if (directory / "backup").exists():
        restored = read_results(directory / "restored.csv")
        end_offset = check_restore(original, directory, restored)
        print(f"the backup has offsets {restored.at[0, 'offset']} to {end_offset - 1}")
        later = load_history(directory / "after-restore", job)
        first_offset = later.results.at[0, "offset"]
        later.results = pd.concat(
            [original.results[:first_offset], later.results], ignore_index=True
        )
        is_same = later.results[:end_offset].equals(original.results[:end_offset])
        require_condition(is_same, "P11 results below the backup's offset")
        report_history(later, directory / "after-restore")
    if options.doctor:
        check_detection(original)


if __name__ == "__main__":
    main()
