"""The pauses, latencies and drain of each fault, beside the time limits of P5 and P8 to P11."""

import numpy as np
import pandas as pd

from check_producers import find_acknowledged_offsets
from check_readers import select_records
from history import History
from workload import FLOOD_PRODUCER, PROBE_PRODUCER, SINGLE_TARGETS, Integers

NANOS_PER_MILLI = 1_000_000
LATENCY_LIMIT_MS = 200
MIN_DRAIN_COUNT = 50_000


def measure_max_gap(times: Integers, start_time: int, end_time: int) -> int:
    """Returns the longest interval between sorted `times` that ends within the range, in ms."""
    first, end = np.searchsorted(times, [start_time, end_time])
    return int(np.diff(times[max(0, first - 1) : end]).max(initial=0)) // NANOS_PER_MILLI


def list_missed_limits(fault: str, figures: dict[str, int]) -> str:
    action, _, argument = fault.partition(":")
    target = argument.partition("/")[0]
    is_planned = action in ("upgrade", "downgrade", "finalize", "backup")
    pause_ms = max(figures["output_gap_ms"], figures["ack_gap_ms"])
    if "&" in fault or action == "fill":
        return "-"
    if target == "parity":
        is_missed = {"50 ms": figures["output_gap_ms"] > 50}
    elif target == "zone":
        is_missed = {"1 s": pause_ms > 1000}
    elif target in SINGLE_TARGETS or is_planned:
        is_missed = {"1 s": pause_ms > 1000, "200 ms": figures["latency_ms"] > LATENCY_LIMIT_MS}
    else:
        return "-"
    return ", ".join(limit for limit, value in is_missed.items() if value) or "none"


def measure_drain(acks: pd.DataFrame, deliveries: pd.DataFrame) -> dict[str, int]:
    """Returns the largest backlog, and the output's rate until a tenth of that is left."""
    times, offsets = deliveries["time"].to_numpy(), deliveries["offset"].to_numpy()
    acknowledged = np.maximum.accumulate(acks["offset"].to_numpy())
    indexes = np.maximum(0, np.searchsorted(acks["time"], times) - 1)
    backlogs = acknowledged[indexes] - offsets
    peak = int(backlogs.argmax())
    if backlogs[peak] < MIN_DRAIN_COUNT:
        return {}
    end = peak + int(np.argmax(backlogs[peak:] < backlogs[peak] // 10))
    seconds = max(times[end] - times[peak], 1) / 1e9
    return {
        "backlog": int(backlogs[peak]),
        "drain_ms": round(seconds * 1000),
        "drain_rate": round((offsets[end] - offsets[peak]) / seconds),
    }


def measure_faults(history: History) -> pd.DataFrame:
    """`client_gap_ms` is the probe's longest interval between sends, which should be 5 ms."""
    sends, deliveries = history.sends, history.deliveries
    acks = find_acknowledged_offsets(history)
    timed_acks = acks[acks["producer"].between(PROBE_PRODUCER, 99)]
    ack_times = [
        times.to_numpy()
        for producer, times in timed_acks.groupby("producer")["time"]
        if producer != FLOOD_PRODUCER
    ]
    probes = select_records(sends[sends["producer"] == PROBE_PRODUCER], "send")
    probe_acks = timed_acks[timed_acks["producer"] == PROBE_PRODUCER]
    indexes = np.searchsorted(deliveries["offset"], np.sort(probe_acks["offset"]), "right")
    indexes = indexes[indexes < len(deliveries)]
    send_times, delivery_times = probes["time"].to_numpy(), deliveries["time"].to_numpy()
    arrival_times = delivery_times[indexes]
    latencies = (arrival_times - send_times[: len(indexes)]) // NANOS_PER_MILLI
    rows = []
    for fault, load_average, start_time, end_time in history.faults.to_numpy():
        first, end = np.searchsorted(arrival_times, [start_time, end_time])
        window = deliveries[deliveries["time"].between(start_time, end_time)]
        figures = {
            "seconds": round((end_time - start_time) / 1e9),
            "load_average": round(load_average),
            "rate": round(np.ptp(window["offset"]) * 1e9 / (end_time - start_time)),
            "client_gap_ms": measure_max_gap(send_times, start_time, end_time),
            "ack_gap_ms": max(measure_max_gap(t, start_time, end_time) for t in ack_times),
            "output_gap_ms": measure_max_gap(delivery_times, start_time, end_time),
            "latency_ms": int(latencies[first:end].max(initial=0)),
        }
        missed_limits = list_missed_limits(fault, figures)
        rows.append(
            {"fault": fault, **figures, "missed": missed_limits, **measure_drain(acks, window)}
        )
    return pd.DataFrame(rows)
