"""Checks a record of record.py against the guarantees. Imports nothing of ecstream."""

import argparse
import json
import shlex
from functools import partial
from pathlib import Path

import numpy as np

import doctor
import workload
from check_backlog import check_backlog
from check_backup import check_backup, join_histories
from check_model import check_model
from check_producers import check_delivery, check_real_time_order
from check_readers import check_partial_reads, check_unfiltered_reads, select_records
from history import History, load_history, read_table
from timing import measure_faults


def check_history(history: History, directory: Path) -> None:
    check_delivery(history)
    check_real_time_order(history)
    check_unfiltered_reads(history)
    check_partial_reads(history)
    counters = read_table(directory / "counters.csv", ["name", "pid", "count", "time"])
    summary = check_model(history) | {
        "results": len(history.results),
        "batches": history.results["batch"].nunique(),
        "counters": counters.groupby(["name", "pid"])["count"]
        .max()
        .groupby("name")
        .sum()
        .to_dict(),
        "floods": check_backlog(history),
        "producer_records": history.sends["kind"].value_counts().to_dict(),
        "java_refusals": int(select_records(history.sends, "refusals")["end"].sum()),
        "changes": history.changes["kind"].value_counts().to_dict(),
        "unfiltered_reads": {name: len(read) for name, read in history.reads.items()},
        "filtered_results": len(history.rows),
        "reader_records": history.positions["kind"].value_counts().to_dict(),
    }
    print(directory.name, json.dumps(summary), flush=True)
    timings = measure_faults(history)
    timings.to_csv(directory / "timings.csv", index=False)
    print(timings.to_string(index=False, na_rep="", float_format="{:.0f}".format), flush=True)


def write_replay_files(history: History, directory: Path) -> None:
    """Writes the input and the results, and the arguments with which `replay` verifies them."""
    history.results.to_csv(directory / "results.csv", index=False)
    event_ids = np.sort(history.results["event_id"].to_numpy())
    workload.write_input(directory / "input.csv", event_ids, history.is_hashed)
    arguments = [f"--job={directory.parent}/job-0.json"]
    arguments += [f"--{name}={directory}/{name}.csv" for name in ("input", "results")]
    for kind, argument, batch in history.changes[["kind", "argument", "batch"]].to_numpy():
        values = {
            "job-update": f"={directory.parent}/job-{argument}.json",
            "rollback": f"={argument}",
            "promotion": f"={directory.parent}/promoted-{batch}-{argument}.json",
        }
        arguments.append(f"--{kind}={batch}{values.get(kind, '')}")
    (directory / "replay-arguments").write_text(shlex.join(arguments) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--doctor", action="store_true", help="also check doctored copies")
    options = parser.parse_args()
    directory = options.directory.resolve()
    original = load_history(directory / "original")
    check_history(original, directory / "original")
    write_replay_files(original, directory / "original")
    if options.doctor:
        doctor.check_detection(original, doctor.list_producer_cases(original))
        doctor.check_detection(original, doctor.list_reader_cases(original))
        doctor.check_detection(original, doctor.list_model_cases(original))
        doctor.check_detection(original, doctor.list_backlog_cases(original))
        doctor.check_detection(original, doctor.list_timing_cases(original))
    if not (directory / "backup").exists():
        return
    restored = read_table(directory / "restored.csv")
    end_offset = restored["offset"].iloc[-1] + 1
    print(f"the backup has offsets {restored['offset'].iloc[0]} to {end_offset - 1}")
    later = load_history(directory / "after-restore")
    join_histories(original, later, end_offset)
    start_time, end_time = read_table(directory / "original/backup.csv", ["kind", "time"])["time"]
    check = partial(
        check_backup, original, restored=restored, start_time=start_time, end_time=end_time
    )
    check(later)
    check_history(later, directory / "after-restore")
    write_replay_files(later, directory / "after-restore")
    if options.doctor:
        doctor.check_detection(later, doctor.list_backup_cases(later, check))


if __name__ == "__main__":
    main()
