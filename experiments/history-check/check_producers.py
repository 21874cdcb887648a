"""Compares what the producers sent, and were told, with the results."""

from typing import Any

import numpy as np
import pandas as pd

import workload
from history import History, require_condition
from workload import INSTANCE_SHIFT, PRODUCER_SHIFT, SEQUENCE_MASK, Integers


def list_committed_ids(producer: int, records: pd.DataFrame) -> Integers:
    """P1 and P2: each opening confirms the answers of the instance before it.

    Returns the ids of the events from the first opening on, according to those answers.
    """
    ends: dict[Any, int] = records.groupby(["instance", "kind"])["end"].max().to_dict()
    instances = sorted(instance for instance, kind in ends if kind == "open")
    event_ids = []
    for instance, successor in zip(instances, [*instances[1:], None], strict=True):
        start = ends[instance, "open"]
        acknowledged = ends.get((instance, "ack"), start)
        end = ends.get((successor, "open"), acknowledged)
        highest = max(acknowledged, ends.get((instance, "send"), start))
        name = f"producer {producer}, instance {instance}"
        require_condition(acknowledged <= end <= highest, f"P1 sequence after {name}: {end}")
        require_condition(ends.get((instance, "fenced"), end) == end, f"P2 fencing of {name}")
        event_ids.append(workload.list_event_ids(producer, instance, start, end))
    return np.concatenate(event_ids)


def check_delivery(history: History) -> None:
    """P1, P2, P10, and the producer order of P3."""
    results = history.results
    require_condition(np.array_equal(results["offset"], np.arange(len(results))), "P2 offsets")
    ids_by_producer = dict(
        iter(results["event_id"].groupby(results["event_id"] // 2**PRODUCER_SHIFT))
    )
    producers = history.sends["producer"].unique()
    require_condition(ids_by_producer.keys() == set(producers), "P2 producers")
    for key, records in history.sends.groupby("producer"):
        actual = ids_by_producer[key].to_numpy()
        expected = list_committed_ids(int(records["producer"].iloc[0]), records)
        # The events before the first opening are those of a backup.
        earlier_count = records.loc[records["kind"] == "open", "end"].min()
        sequences = actual & SEQUENCE_MASK
        is_complete = np.array_equal(np.sort(sequences), np.arange(earlier_count + len(expected)))
        require_condition(is_complete, f"P2 events of producer {key}")
        require_condition((np.diff(sequences) == 1).all(), f"P3 order of producer {key}")
        is_expected = np.array_equal(actual[earlier_count:], expected)
        require_condition(is_expected, f"P2 event of a fenced instance of producer {key}")


def compute_event_ids(records: pd.DataFrame, sequences: Integers) -> Integers:
    producers, instances = records["producer"].to_numpy(), records["instance"].to_numpy()
    event_ids: Integers = producers << PRODUCER_SHIFT | instances << INSTANCE_SHIFT | sequences
    return event_ids


def find_acknowledged_offsets(history: History) -> pd.DataFrame:
    """Returns the acknowledgements in the order of time, each with the offset of its last event."""
    acks = history.sends[history.sends["kind"] == "ack"].sort_values("time")
    event_ids = compute_event_ids(acks, acks["end"].to_numpy() - 1)
    return acks.assign(
        offset=pd.Index(history.results["event_id"]).get_indexer(pd.Index(event_ids))
    )


def check_real_time_order(history: History) -> None:
    """P3: a send that starts after an acknowledgement is in a later micro-batch."""
    batches = history.results.set_index("event_id")["batch"]
    require_condition(batches.is_monotonic_increasing, "P3 batch numbers")
    timeline = history.sends[history.sends["kind"].isin(["send", "ack"])].sort_values("time")
    is_ack = (timeline["kind"] == "ack").to_numpy()
    event_ids = compute_event_ids(
        timeline, np.where(is_ack, timeline["end"] - 1, timeline["start"])
    )
    # NaN for a send that was not committed.
    record_batches = batches.reindex(event_ids).to_numpy(float)
    acknowledged_batches = np.maximum.accumulate(np.where(is_ack, record_batches, -1))
    overtaking = timeline[~is_ack & (record_batches <= acknowledged_batches)]
    require_condition(overtaking.empty, f"P3 real time of {overtaking[:1].to_dict('records')}")
