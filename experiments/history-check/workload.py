"""The jobs, the subscriptions, and events that are a pure function of their ids."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Job = dict[str, Any]
Integers = NDArray[np.int64]

# An event id is producer << 40 | instance << 24 | sequence. Each opening of a producer id is a new
# instance, so a fenced instance and its successor send different events under one sequence.
PRODUCER_SHIFT = 40
INSTANCE_SHIFT = 24
SEQUENCE_MASK = (1 << INSTANCE_SHIFT) - 1
FILE_PRODUCERS = (4, 5)
# Higher producers repeat rows of this one, so that the Java clients need no generator.
POOL_PRODUCER = 6
POOL_SIZE = 1 << 16
# Of TimedClients.java, whose steady producers follow these.
PROBE_PRODUCER = 50
FLOOD_PRODUCER = 51
# The targets of faults for which P8 has limits.
SINGLE_TARGETS = ("source", "sink", "trainer", "controller", "leader")
LABEL_SHARES = np.array([0.0, 0.02, 1.0, 0.3, 0.1, 0.5, 0.1])
NUMERIC_FEATURES = [
    {"name": "time", "offset": 1.7e9, "scale": 1e6},
    {"name": "distance", "offset": 100.0, "scale": 300.0},
    {"name": "price", "offset": 0.0, "scale": 50.0},
    {"name": "count", "offset": 3.0, "scale": 2.0},
    {"name": "flag", "offset": 0.0, "scale": 1.0},
    {"name": "ratio", "offset": 0.0, "scale": 1.0},
    {"name": "sparse", "offset": 0.0, "scale": 1.0},
    {"name": "tiny", "offset": 0.0, "scale": 1.0},
]
# Job 0 is the first one, and the updates cycle through the others.
JOB_COUNT = 7


def create_job(hash_bits: int, index: int = 0, has_challengers: bool = False) -> Job:
    """Later jobs lack `count`, and differ in order, scaling, learning rate and crosses."""
    features: list[dict[str, Any]] = [
        {**f, "offset": 3.0 * index, "scale": 50.0 + index} if f["name"] == "price" else f
        for f in NUMERIC_FEATURES
        if index == 0 or f["name"] != "count"
    ]
    rate = 0.002 - 0.0002 * index
    job: Job = {
        "optimizer": {"type": "sgd", "learning_rate": rate, "l2": 0.001, "gradient_clip": 4.0},
        "batch": {"max_events": 100},
    }
    if has_challengers:
        # ModelChanger.java promotes the first.
        job["challengers"] = [
            {"name": "fast", "optimizer": {"learning_rate": 0.003}},
            {"name": "other", "optimizer": {"type": "adagrad"}},
        ]
    if hash_bits:
        features += [
            {"name": "customer", "hashed": True},
            {"name": "carrier", "hashed": True},
            {"name": "day", "hashed": True, "keep_latest": 8},
        ]
        crosses = [["customer", "carrier"], ["carrier", "day"], ["customer", "day"]]
        job["crosses"] = crosses[: 2 + index % 2]
        job["hash_bits"] = hash_bits
    job["features"] = features[index:] + features[:index]
    return job


def list_readers() -> list[dict[str, Any]]:
    """Returns the client, subscription, its options and the shard of each partial reader."""
    subscriptions: list[tuple[str, dict[str, Any]]] = [
        ("java", {"shards": 4}),
        ("java", {"shards": 17, "unlabelled_only": True}),
        ("python", {"shards": 2, "stream_prefixes": ["depot-2-", "depot-6-22"]}),
        ("java", {"streams": ["no-such-stream"]}),
    ]
    for index in range(104):
        producer = min(index % 9, POOL_PRODUCER)
        options = {
            "streams": [f"depot-{producer}-{3 + index}", f"depot-3-{9 + index % 7}"],
            "stream_prefixes": [f"depot-{producer}-{7 + index % 40}"] if index % 2 else [],
            "unlabelled_only": index % 3 == 0,
        }
        subscriptions.append(("python" if index < 1 else "java", options))
    return [
        {"client": client, "subscription": f"part-{index}", "options": options, "shard": shard}
        for index, (client, options) in enumerate(subscriptions)
        for shard in (range(options["shards"]) if "shards" in options else [None])
    ]


def draw_uniform(event_ids: Integers, salt: int) -> NDArray[np.float64]:
    bits = event_ids.astype(np.uint64) + np.uint64(salt << 48)
    for _ in range(3):
        bits = bits * np.uint64(0x9E3779B97F4A7C15)
        bits ^= bits >> np.uint64(29)
    return (bits >> np.uint64(11)).astype(np.float64) / 2.0**53


def list_event_ids(producer: int, instance: int, start: int, end: int) -> Integers:
    first_id = producer << PRODUCER_SHIFT | instance << INSTANCE_SHIFT
    return first_id + np.arange(start, end, dtype=np.int64)


def create_events(event_ids: Integers, is_hashed: bool) -> pd.DataFrame:
    producers = event_ids >> PRODUCER_SHIFT
    instances = event_ids >> INSTANCE_SHIFT & 0xFFFF
    pool_rows = (producers * 97 + instances * 7919 + (event_ids & SEQUENCE_MASK)) % POOL_SIZE
    pool_ids = POOL_PRODUCER << PRODUCER_SHIFT | pool_rows
    seeds, rows = np.unique(
        np.where(producers > POOL_PRODUCER, pool_ids, event_ids), return_inverse=True
    )
    events = generate_rows(seeds, is_hashed).iloc[rows].reset_index(drop=True)
    events.insert(1, "event_id", event_ids)
    return events


def generate_rows(seeds: Integers, is_hashed: bool) -> pd.DataFrame:
    draws = [draw_uniform(seeds, salt) for salt in range(16)]
    producers, sequences = seeds >> PRODUCER_SHIFT, seeds & SEQUENCE_MASK
    stream_indexes = (1 / (draws[0] + 0.002)).astype(int)
    ratios = draws[5] * 4 - 2
    labels = (draws[9] < 0.4 + 0.15 * ratios).astype(float)
    columns: dict[str, Any] = {
        "stream": [f"depot-{p}-{s}" for p, s in zip(producers, stream_indexes, strict=True)],
        "label": np.where(draws[10] < LABEL_SHARES[producers], labels, np.nan),
        "time": 1.7e9 + sequences,
        "distance": np.round(10 / (draws[1] + 0.001), 1),
        "price": np.where(draws[8] < 0.1, np.nan, np.round(draws[2] * 100 - 50, 2)),
        "count": np.floor(draws[3] * 8),
        "flag": (draws[4] < 0.3).astype(float),
        "ratio": ratios,
        "sparse": np.where(draws[6] < 0.9, -0.0, np.round(draws[6], 4)),
        "tiny": np.ldexp(draws[7] - 0.5, -(draws[11] ** 8 * 1070).astype(np.int32)),
    }
    if is_hashed:
        customers = (draws[12] ** 2 * 300_000).astype(int)
        columns["customer"] = [f"Kunde-ü{index}" if index % 17 else None for index in customers]
        columns["carrier"] = [f"K{index}" for index in (draws[13] * 12).astype(int)]
        columns["day"] = [f"day{index}" for index in (sequences / 30_000 + draws[14]).astype(int)]
    return pd.DataFrame(columns)


def write_input(path: Path, event_ids: Integers, is_hashed: bool) -> None:
    create_events(event_ids, is_hashed).to_csv(path, index=False)
