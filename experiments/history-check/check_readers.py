"""Compares what each subscriber received, and committed, with the results."""

from functools import cache
from typing import Any

import numpy as np
import pandas as pd

import workload
from history import RESULT_COLUMNS, History, require_condition
from workload import Integers

MURMUR_FACTOR = 0x5BD1E995
MASK = (1 << 32) - 1


@cache
def hash_stream(stream: str) -> int:
    """Returns the low 31 bits of MurmurHash2, as the manual's page on shards defines it."""
    data = stream.encode()
    state = 0x9747B28C ^ len(data)
    tail_index = len(data) // 4 * 4
    for index in range(0, tail_index, 4):
        word = int.from_bytes(data[index : index + 4], "little") * MURMUR_FACTOR & MASK
        state = (state * MURMUR_FACTOR ^ (word ^ word >> 24) * MURMUR_FACTOR) & MASK
    if tail_index < len(data):
        state = (state ^ int.from_bytes(data[tail_index:], "little")) * MURMUR_FACTOR & MASK
    state = (state ^ state >> 13) * MURMUR_FACTOR & MASK
    return (state ^ state >> 15) & MASK >> 1


def contains_stream(reader: dict[str, Any], stream: str) -> bool:
    options = reader["options"]
    names, prefixes = options.get("streams", []), tuple(options.get("stream_prefixes", []))
    if (names or prefixes) and stream not in names and not stream.startswith(prefixes):
        return False
    return reader["shard"] is None or hash_stream(stream) % options["shards"] == reader["shard"]


def list_matching_offsets(results: pd.DataFrame) -> list[Integers]:
    """Returns the offsets of the results of each reader."""
    codes, streams = pd.factorize(results["stream"])
    is_unlabelled = results["label"].isna().to_numpy()
    offsets = []
    for reader in workload.list_readers():
        is_match = np.array([contains_stream(reader, stream) for stream in streams])[codes]
        if reader["options"].get("unlabelled_only"):
            is_match &= is_unlabelled
        offsets.append(np.flatnonzero(is_match))
    return offsets


def check_values(results: pd.DataFrame, read: pd.DataFrame, name: str) -> None:
    """P2: every read of an offset is the same."""
    offsets = read["offset"].to_numpy(np.int64)
    require_condition((offsets < len(results)).all(), f"P2 extra offset in {name}")
    expected = results.iloc[offsets].reset_index(drop=True)
    is_same = read.empty or expected.equals(read[RESULT_COLUMNS])
    require_condition(is_same, f"P2 different result in {name}")


def check_unfiltered_reads(history: History) -> None:
    """P2: no read has a gap, and only the lagging subscriber repeats results."""
    for name, read in history.reads.items():
        check_values(history.results, read, name)
        steps = np.diff(read["offset"])
        is_contiguous = steps <= 1 if name == "python-lagging" else steps == 1
        require_condition(is_contiguous.all(), f"P2 gap or repeat in {name}")
        require_condition(len(read), f"P2 no result in {name}")
        if name.startswith(("read-file", "read-side")):
            is_complete = read["offset"].iloc[-1] == len(history.results) - 1
            require_condition(is_complete, f"P2 end of {name}")


def select_records(records: pd.DataFrame, kind: str) -> pd.DataFrame:
    return records[records["kind"] == kind]


def check_positions(name: str, records: pd.DataFrame) -> None:
    """P2: an instance starts where it asked to, or else at the last commit.

    Positions are compared by rank, the number of the reader's results below them, because the
    cluster advances a position past other results.
    """
    opens = select_records(records, "open")
    resumed_ranks = select_records(records, "resume").set_index("instance")["rank"]
    attempts, commits = select_records(records, "commit"), select_records(records, "committed")
    first_rank = opens["rank"].iloc[0]
    for instance, rank, time in opens[["instance", "rank", "time"]].to_numpy()[1:]:
        if instance in resumed_ranks:
            lowest = highest = resumed_ranks[instance]
        else:
            lowest = np.max(commits["rank"][commits["instance"] < instance].to_numpy(), initial=0)
            earlier_ranks = attempts["rank"][attempts["time"] < time].to_numpy()
            highest = np.max(earlier_ranks, initial=first_rank)
        require_condition(rank >= lowest, f"P2 commit forgotten by {name}, instance {instance}")
        require_condition(rank <= highest, f"P2 results skipped by {name}, instance {instance}")


def check_fencing(name: str, records: pd.DataFrame) -> None:
    """A commit that starts after the next instance has opened the shard must fail."""
    successor_times = (
        records["instance"]
        .add(1)
        .map(select_records(records, "open").set_index("instance")["time"])
    )
    # The commits of one instance do not overlap.
    start_times = records["time"].where(records["kind"] == "commit").groupby(records["instance"])
    is_late = start_times.ffill() > successor_times
    late_commits = select_records(records[is_late], "committed")
    require_condition(late_commits.empty, f"P2 commit by a fenced instance of {name}")


def check_partial_reads(history: History) -> None:
    """P2 and P3: each instance gets exactly its matches, in order, from its start to its end."""
    check_values(history.results, history.rows, "the filtered results")
    rows = history.rows.groupby(["reader", "instance"])["offset"]
    received = {key: offsets.to_numpy() for key, offsets in rows}
    readers = workload.list_readers()
    for index, offsets in enumerate(list_matching_offsets(history.results)):
        name = f"reader {index}"
        records = history.positions[history.positions["reader"] == index].sort_values("time")
        records = records.assign(rank=np.searchsorted(offsets, records["offset"]))
        starts = select_records(records, "open").set_index("instance")["rank"]
        ends = select_records(records, "close").set_index("instance")["rank"]
        for instance, start in starts.items():
            expected = offsets[start : ends.to_dict()[instance]]
            is_expected = np.array_equal(received.get((index, instance), []), expected)
            require_condition(is_expected, f"P2 matches of {name}, instance {instance}")
        require_condition(ends.iloc[-1] == len(offsets), f"P2 end of {name}")
        check_positions(name, records)
        if readers[index]["shard"] is not None:
            check_fencing(name, records)
