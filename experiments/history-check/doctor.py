"""Doctored copies of a record, each of which must violate an expected guarantee."""

import copy
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
import pandas as pd

from check_backlog import check_backlog
from check_model import check_model
from check_producers import check_delivery, check_real_time_order
from check_readers import (
    check_partial_reads,
    check_unfiltered_reads,
    list_matching_offsets,
    select_records,
)
from history import History, ViolationError, require_condition
from timing import measure_faults
from workload import FLOOD_PRODUCER, INSTANCE_SHIFT, PROBE_PRODUCER

Check = Callable[[History], object]
# The name, the replaced field of the history, its value, the check, and the start of its message.
Case = tuple[str, str, Any, Check, str]


def replace_cell(table: pd.DataFrame, row: int, column: str, value: float | str) -> pd.DataFrame:
    changed = table.copy()
    changed.loc[row, column] = value
    return changed


def add_to_cell(table: pd.DataFrame, row: int, column: str, increment: float) -> pd.DataFrame:
    return replace_cell(table, row, column, table[column][row] + increment)


def drop_row(table: pd.DataFrame, row: int) -> pd.DataFrame:
    return table.drop(row).reset_index(drop=True)


def list_producer_cases(history: History) -> Iterator[Case]:
    results, sends = history.results, history.sends
    # Two consecutive events of one producer.
    row = len(results) // 2 + int(np.argmax(np.diff(results["event_id"][len(results) // 2 :]) == 1))
    event_id = results["event_id"][row]
    shorter = drop_row(results, row).assign(offset=np.arange(len(results) - 1))
    yield "missing event", "results", shorter, check_delivery, "P2 events"
    repeated = replace_cell(results, row + 1, "event_id", event_id)
    yield "repeated event", "results", repeated, check_delivery, "P2 events"
    swapped = replace_cell(repeated, row, "event_id", event_id + 1)
    yield "swapped events", "results", swapped, check_delivery, "P3 order"
    foreign = add_to_cell(results, row, "event_id", 1 << INSTANCE_SHIFT)
    yield "event of another instance", "results", foreign, check_delivery, "P2 event of a fenced"
    early = replace_cell(sends, select_records(sends, "ack").index[-1], "time", 0)
    yield "overtaken acknowledgement", "sends", early, check_real_time_order, "P3 real time"
    fenced = select_records(sends, "fenced").index[-1]
    wrong = add_to_cell(sends, fenced, "end", -1)
    yield "wrong sequence in a fencing", "sends", wrong, check_delivery, "P2 fencing"
    lost = replace_cell(add_to_cell(sends, fenced, "end", 1), fenced, "kind", "ack")
    yield "acknowledged rejection", "sends", lost, check_delivery, "P1 sequence"


def list_reader_cases(history: History) -> Iterator[Case]:
    rows, positions = history.rows, history.positions
    lagging = history.reads["python-lagging"]
    flipped = replace_cell(lagging, 0, "probability", np.nextafter(lagging["probability"][0], 2))
    reads = {"python-lagging": flipped}
    yield "flipped bit", "reads", reads, check_unfiltered_reads, "P2 different"
    side = history.reads["read-side-1"]
    yield "empty sink", "reads", {"read-side-1": side[:0]}, check_unfiltered_reads, "P2 no result"
    yield "short sink", "reads", {"read-side-1": side[:-1]}, check_unfiltered_reads, "P2 end"
    # Readers 0 to 3 are the shards of one subscription, and the last reader has a filter.
    shard_row = rows.index[rows["reader"] == 0][100]
    filter_row = rows.index[rows["reader"] == rows["reader"].max()][10]
    for name, doctored, prefix in [
        ("stale version in a shard", add_to_cell(rows, shard_row, "model_version", -1), "P2 diff"),
        ("result in another shard", replace_cell(rows, shard_row, "reader", 1), "P2 matches"),
        ("missing match", drop_row(rows, filter_row), "P2 matches"),
        ("repeated match", pd.concat([rows, rows.loc[[filter_row]]], ignore_index=True), "P2 mat"),
    ]:
        yield name, "rows", doctored, check_partial_reads, prefix
    records = positions[positions["reader"] == 0]
    last_fenced = select_records(records, "fenced").index[-1]
    accepted = replace_cell(positions, last_fenced, "kind", "committed")
    yield "commit by a fenced reader", "positions", accepted, check_partial_reads, "P2 commit"
    uncommitted = positions.drop(records.index[records["kind"].isin(["commit", "committed"])])
    yield "start past the commit", "positions", uncommitted, check_partial_reads, "P2 results skip"
    first_commit = select_records(records, "committed").index[0]
    forgotten = replace_cell(positions, first_commit, "offset", len(history.results))
    yield "start before the commit", "positions", forgotten, check_partial_reads, "P2 commit forgot"


def list_model_cases(history: History) -> Iterator[Case]:
    results, changes = history.results, history.changes
    stale = add_to_cell(results, 1000, "model_version", -1)
    yield "stale version", "results", stale, check_model, "P4 model version"
    inexact = add_to_cell(results, 1000, "probability", results["probability"][1000] * 3e-9)
    yield "error of 3e-9", "results", inexact, check_model, "P6 probability"
    update = select_records(changes, "job-update").index[0]
    other_job = add_to_cell(changes, update, "argument", 2)
    yield "wrong job", "changes", other_job, check_model, "P6 probability"
    later = add_to_cell(changes, update, "offset", 1)
    yield "late job update", "changes", later, check_model, "P4 offset"
    # The versions before and after a job update are the same model under a later job.
    rollback = select_records(changes[changes["argument"] >= 2], "rollback").index[0]
    other_version = add_to_cell(changes, rollback, "argument", -2)
    yield "rollback to another version", "changes", other_version, check_model, "P6 probability"
    if history.promoted_models:
        exports = {
            name: export | {"intercept": export["intercept"] + 1e-7}
            for name, export in history.promoted_models.items()
        }
        yield "other promoted model", "promoted_models", exports, check_model, "P6 probability"
    if history.is_hashed:
        jobs = copy.deepcopy(history.jobs)
        for job in jobs:
            job["hash_bits"] -= 1
        yield "smaller hashed table", "jobs", jobs, check_model, "P6 probability"


def list_backlog_cases(history: History) -> Iterator[Case]:
    floods, refusals = history.floods, history.refusals
    if floods.empty:
        return
    smaller = floods.assign(bound=floods["backlog_bytes"] * 3 // 4, backlog_bytes=0)
    yield "excess that the metric hides", "floods", smaller, check_backlog, "P7 bound:"
    larger = floods.assign(backlog_bytes=floods["bound"] + 1)
    yield "excess in the metric", "floods", larger, check_backlog, "P7 bound in"
    others = refusals[refusals["producer"] != FLOOD_PRODUCER]
    yield "flood without a refusal", "refusals", others, check_backlog, "P7 refusal"
    refusal = [PROBE_PRODUCER, "backlog.max_bytes", floods["start_time"][0]]
    unfair = pd.concat([refusals, pd.DataFrame([refusal], columns=refusals.columns)])
    yield "quiet producer refused first", "refusals", unfair, check_backlog, "P7 order"


def list_timing_cases(history: History) -> Iterator[Case]:
    """Pauses the deliveries in the last fault, for longer than any fault may take."""

    def report_figure(column: str, doctored: History) -> None:
        doctored.faults = history.faults[-1:].assign(time=np.iinfo(np.int64).max)
        figure = measure_faults(doctored)[column][0]
        require_condition(figure < 1_000_000, f"{column} is {figure}")

    times = history.deliveries["time"]
    is_delayed = times > history.faults["start_time"].iloc[-1]
    delayed = history.deliveries.assign(time=times + is_delayed * 1000 * 10**9)
    for column in ("output_gap_ms", "latency_ms"):
        yield "pause of 1,000 s", "deliveries", delayed, partial(report_figure, column), column


def list_backup_cases(later: History, check: Check) -> Iterator[Case]:
    opens = select_records(later.sends, "open")
    sends = add_to_cell(later.sends, opens.index[0], "end", -1)
    yield "restored sequence", "sends", sends, check, "P11 producer sequences"
    positions = later.positions
    first_open = select_records(positions[positions["reader"] == 0], "open").index[0]
    first_match = list_matching_offsets(later.results)[0][0]
    rewound = replace_cell(positions, first_open, "offset", first_match)
    yield "restored shard position", "positions", rewound, check, "P11 position"


def check_detection(history: History, cases: Iterator[Case]) -> None:
    for name, field, value, check, expected_prefix in cases:
        doctored = copy.copy(history)
        setattr(doctored, field, value)
        try:
            check(doctored)
            message = "no violation"
        except ViolationError as violation:
            message = str(violation)
        if not message.startswith(expected_prefix):
            raise AssertionError(f"{name}: {message}, but expected {expected_prefix}")
        print(f"detected {name}: {message}", flush=True)
