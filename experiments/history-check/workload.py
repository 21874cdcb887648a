"""The jobs, and events that are a pure function of their ids."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Job = dict[str, Any]

# An event id is producer_index * IDS_PER_PRODUCER + sequence.
IDS_PER_PRODUCER = 1 << 32
LABEL_SHARES = np.array([0.0, 0.02, 1.0, 0.3, 0.1, 0.5])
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


def create_job(is_hashed: bool) -> Job:
    job: Job = {
        "features": list(NUMERIC_FEATURES),
        "optimizer": {"type": "sgd", "learning_rate": 0.002, "l2": 0.001, "gradient_clip": 4.0},
        "batch": {"max_events": 100},
    }
    if is_hashed:
        job["features"] += [
            {"name": "customer", "hashed": True},
            {"name": "carrier", "hashed": True},
            {"name": "day", "hashed": True, "keep_latest": 8},
        ]
        job["crosses"] = [["customer", "carrier"], ["carrier", "day"]]
        job["hash_bits"] = 12
    return job


def draw_uniform(event_ids: NDArray[np.int64], salt: int) -> NDArray[np.float64]:
    bits = event_ids.astype(np.uint64) + np.uint64(salt << 48)
    for _ in range(3):
        bits = bits * np.uint64(0x9E3779B97F4A7C15)
        bits ^= bits >> np.uint64(29)
    return (bits >> np.uint64(11)).astype(np.float64) / 2.0**53


def list_event_ids(producer_index: int, start: int, end: int) -> NDArray[np.int64]:
    return producer_index * IDS_PER_PRODUCER + np.arange(start, end, dtype=np.int64)


def create_events(event_ids: NDArray[np.int64], is_hashed: bool) -> pd.DataFrame:
    draws = [draw_uniform(event_ids, salt) for salt in range(16)]
    producers, sequences = np.divmod(event_ids, IDS_PER_PRODUCER)
    stream_indexes = (1 / (draws[0] + 0.002)).astype(int)
    ratios = draws[5] * 4 - 2
    labels = (draws[9] < 0.4 + 0.15 * ratios).astype(float)
    columns: dict[str, Any] = {
        "stream": [f"depot-{p}-{s}" for p, s in zip(producers, stream_indexes, strict=True)],
        "event_id": event_ids,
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
        customers = (draws[12] ** 3 * 3000).astype(int)
        columns["customer"] = [f"Kunde-ü{index}" if index % 17 else None for index in customers]
        columns["carrier"] = [f"K{index}" for index in (draws[13] * 12).astype(int)]
        columns["day"] = [f"day{index}" for index in (sequences / 9000 + draws[14]).astype(int)]
    return pd.DataFrame(columns)


def write_input(path: Path, event_ids: NDArray[np.int64], is_hashed: bool) -> None:
    create_events(event_ids, is_hashed).to_csv(path, index=False)
