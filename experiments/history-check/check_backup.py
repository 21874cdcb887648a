"""P11: a backup is the original history at one offset, and a restore continues it."""

import numpy as np
import pandas as pd

from check_readers import check_values, list_matching_offsets, select_records
from history import History, require_condition
from workload import FILE_PRODUCERS, PRODUCER_SHIFT


def join_histories(original: History, later: History, end_offset: int) -> None:
    """Prepends to `later` the results and changes that it has from the backup."""
    first_offset = later.results["offset"].iloc[0]
    later.results = pd.concat([original.results[:first_offset], later.results], ignore_index=True)
    kept_changes = original.changes[original.changes["offset"] < end_offset]
    later.changes = pd.concat([kept_changes, later.changes], ignore_index=True)


def check_backup(
    original: History, later: History, restored: pd.DataFrame, start_time: int, end_time: int
) -> None:
    """`restored` has the backup's results. The backup ran from `start_time` to `end_time`."""
    end_offset = restored["offset"].iloc[-1] + 1
    check_values(original.results, restored, "the backup")
    kept_results = original.results[:end_offset]
    require_condition(later.results[:end_offset].equals(kept_results), "P11 earlier results")

    counts = (kept_results["event_id"] // 2**PRODUCER_SHIFT).value_counts()
    sequences = select_records(later.sends, "open").groupby("producer")["end"].min()
    # `produce` does not report the sequence at which it resumes.
    sequences = sequences[~sequences.index.isin(FILE_PRODUCERS)]
    is_consistent = (sequences == counts.reindex(sequences.index, fill_value=0)).all()
    require_condition(is_consistent, "P11 producer sequences")
    acks = select_records(original.sends, "ack")
    acknowledged = acks[acks["time"] < start_time].groupby("producer")["end"].max()
    is_complete = (acknowledged <= counts.reindex(acknowledged.index, fill_value=0)).all()
    require_condition(is_complete, "P11 acknowledged events")

    starts = select_records(later.positions, "open").groupby("reader")["offset"].min()
    attempts = select_records(original.positions, "commit")
    commits = select_records(original.positions, "committed")
    lowest = commits[commits["time"] < start_time].groupby("reader")["offset"].max()
    highest = attempts[attempts["time"] < end_time].groupby("reader")["offset"].max()
    for index, offsets in enumerate(list_matching_offsets(later.results)):
        bounds = [lowest.get(index, 0), starts[index], min(end_offset, highest.get(index, 0))]
        is_ordered = (np.diff(np.searchsorted(offsets, bounds)) >= 0).all()
        require_condition(is_ordered, f"P11 position of reader {index}")
