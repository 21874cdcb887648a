"""P7: the backlog keeps its bound, and a flood is refused before a quiet producer."""

import pandas as pd

from check_producers import find_acknowledged_offsets
from history import History, require_condition
from workload import FLOOD_PRODUCER, PROBE_PRODUCER

# What a retained result counts, according to the manual's page on operations.
RESULT_BYTES = 26
BATCH_BYTES = 4096


def check_backlog(history: History) -> list[dict[str, float]]:
    """Returns the figures of each flood."""
    return [check_flood(history, flood) for _, flood in history.floods.iterrows()]


def check_flood(history: History, flood: pd.Series) -> dict[str, float]:
    """Nothing was consumed from the flood's `start_time` until its `time`."""
    acks = find_acknowledged_offsets(history)
    acks = acks[acks["time"] < flood["time"]]
    first_offset = history.reads[f"read-absent-{flood['start_time']}"]["offset"].iloc[0]
    retained = history.results[first_offset : acks["offset"].max() + 1]
    retained_bytes = int(
        RESULT_BYTES * len(retained)
        + retained["stream"].str.len().sum()
        + BATCH_BYTES * retained["batch"].nunique()
    )
    require_condition(
        retained_bytes <= flood["bound"], f"P7 bound: {retained_bytes} retained bytes"
    )
    require_condition(flood["backlog_bytes"] <= flood["bound"], "P7 bound in backlog_bytes")

    refusals = history.refusals
    refusals = refusals[refusals["time"].between(flood["start_time"], flood["time"])]
    flood_times = refusals["time"][refusals["producer"] == FLOOD_PRODUCER]
    require_condition(len(flood_times), "P7 refusal of the flood")
    refusals = refusals[refusals["problem"].str.contains("backlog.max_bytes", na=False)]
    first_times = refusals.groupby("producer")["time"].min()
    if PROBE_PRODUCER in first_times:
        is_ordered = first_times[PROBE_PRODUCER] > flood_times.min()
        require_condition(is_ordered, "P7 order of the refusals")
    flood_acks = acks[(acks["producer"] == FLOOD_PRODUCER) & (acks["time"] < flood_times.min())]
    return {
        "retained_share": round(retained_bytes / flood["bound"], 3),
        "reported_share": round(flood["backlog_bytes"] / flood["bound"], 3),
        "max_resident_mib": int(flood["resident_bytes"]) >> 20,
        "ms_from_last_ack_to_refusal": round((flood_times.min() - flood_acks["time"].max()) / 1e6),
        "quiet_refusals": int((refusals["producer"] == PROBE_PRODUCER).sum()),
    }
