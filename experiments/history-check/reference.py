"""Sequential SGD, written from docs/reference/model.md and docs/reference/hashed-columns.md."""

import zlib
from functools import cache
from itertools import pairwise

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from workload import Job

MASK = (1 << 64) - 1
WEIGHT_UNIT = 2.0**-24


@cache
def mix_key(key: int) -> int:
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 & MASK
    key = (key ^ key >> 27) * 0x94D049BB133111EB & MASK
    return key ^ key >> 31


@cache
def compute_key(name: str, text: str) -> int:
    return mix_key(zlib.crc32(name.encode()) << 32 | zlib.crc32(text.encode()))


class HashedTable:
    """The hashed weights of a job with exactly one column that has `keep_latest`."""

    def __init__(self, job: Job, events: pd.DataFrame) -> None:
        columns = [feature for feature in job["features"] if feature.get("hashed")]
        (expiring,) = (column for column in columns if "keep_latest" in column)
        self.half_size = 1 << job["hash_bits"] - 1
        self.region_count = expiring["keep_latest"]
        self.region_size = self.half_size // self.region_count // 8 * 8
        # The last weight stays 0, and stands for every missing term.
        self.weights = np.zeros(2 * self.half_size + 1)
        self.values = events[expiring["name"]].tolist()
        # In the order of each value's latest label.
        self.regions: dict[str, int] = {}
        terms = [[column["name"]] for column in columns] + job["crosses"]
        self.is_expiring = np.array([expiring["name"] in term for term in terms])
        self.offsets = np.array(
            [self.compute_offsets(events, term, expiring["name"] in term) for term in terms]
        ).T

    def compute_offsets(self, events: pd.DataFrame, term: list[str], expires: bool) -> list[int]:
        """Returns each event's index within the region of `term`, or -1 for a missing value."""
        size = self.region_size if expires else self.half_size

        @cache
        def compute_offset(texts: tuple[str, ...]) -> int:
            if not all(texts):
                return -1
            keys = list(map(compute_key, term, texts))
            key = keys[0] if len(keys) == 1 else mix_key(sum(keys) & MASK)
            return (key >> 32) * size >> 32

        columns = [events[name].fillna("").tolist() for name in term]
        return list(map(compute_offset, zip(*columns, strict=True)))

    def find_indexes(self, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        regions = np.array([[self.regions.get(self.values[row], -1)] for row in rows])
        offsets = self.offsets[rows]
        starts = np.where(self.is_expiring, self.half_size + regions * self.region_size, 0)
        return np.where((offsets < 0) | (self.is_expiring & (regions < 0)), -1, starts + offsets)

    def update_weights(
        self, rows: NDArray[np.int64], residuals: NDArray[np.float64], rate: float, l2: float
    ) -> None:
        for row in rows:
            region = self.regions.pop(self.values[row], len(self.regions))
            if region == self.region_count:
                region = self.regions.pop(next(iter(self.regions)))
                start = self.half_size + region * self.region_size
                self.weights[start : start + self.region_size] = 0
            self.regions[self.values[row]] = region
        selections = self.find_indexes(rows)
        indexes, inverse, counts = np.unique(
            selections.ravel(), return_inverse=True, return_counts=True
        )
        sums = np.bincount(inverse, np.repeat(residuals, selections.shape[1]))
        weights = self.weights[indexes] - rate * (sums + counts * l2 * self.weights[indexes])
        self.weights[indexes] = np.rint(weights / WEIGHT_UNIT) * WEIGHT_UNIT
        self.weights[-1] = 0


def compute_results(
    job: Job, events: pd.DataFrame, batches: NDArray[np.int64]
) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Returns the probabilities and model versions of `events`, which are in result order."""
    rate, l2, clip = (job["optimizer"][key] for key in ("learning_rate", "l2", "gradient_clip"))
    numeric = [feature for feature in job["features"] if not feature.get("hashed")]
    features = np.nan_to_num(
        np.column_stack([(events[f["name"]] - f["offset"]) / f["scale"] for f in numeric])
    )
    clip_factors = clip / np.maximum(clip, np.abs(features).max(axis=1))
    labels = events["label"].to_numpy()
    table = HashedTable(job, events) if "crosses" in job else None
    weights, intercept, version = np.zeros(len(numeric)), 0.0, 0
    probabilities, versions = np.empty(len(events)), np.empty(len(events), np.int64)
    for start, end in pairwise([0, *(np.flatnonzero(np.diff(batches)) + 1), len(events)]):
        rows = np.arange(start, end)
        margins = features[rows] @ weights + intercept
        if table:
            margins += table.weights[table.find_indexes(rows)].sum(axis=1)
        probabilities[rows], versions[rows] = 1 / (1 + np.exp(-margins)), version
        rows = rows[~np.isnan(labels[rows])]
        if len(rows):
            residuals = (probabilities[rows] - labels[rows]) * clip_factors[rows]
            weights -= rate * (residuals @ features[rows] + len(rows) * l2 * weights)
            intercept -= rate * residuals.sum()
            if table:
                table.update_weights(rows, residuals, rate, l2)
            version += 1
    return probabilities, versions
