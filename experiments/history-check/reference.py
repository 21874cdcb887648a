"""Sequential SGD and the changes of its model, written from the manual's formulas."""

import copy
import zlib
from dataclasses import dataclass
from functools import cache
from itertools import pairwise

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from workload import Integers, Job

Floats = NDArray[np.float64]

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


@dataclass
class Model:
    job: Job
    # In the order of the job's numeric features.
    weights: Floats
    intercept: float
    # The last one stays 0, and stands for every missing term.
    hashed_weights: Floats
    # By CRC-32 of a value of the column that expires, in the order of each one's latest label.
    regions: dict[int, int]

    def convert_to_job(self, job: Job) -> None:
        """`job` must add no feature, and keep the layout of the hashed weights."""
        previous = {
            feature["name"]: (feature, weight)
            for feature, weight in zip(list_numeric_features(self.job), self.weights, strict=True)
        }
        weights = []
        for feature in list_numeric_features(job):
            old, weight = previous[feature["name"]]
            self.intercept += weight * ((feature["offset"] - old["offset"]) / old["scale"])
            weights.append(weight * (feature["scale"] / old["scale"]))
        self.job, self.weights = job, np.array(weights)


def list_numeric_features(job: Job) -> list[Job]:
    return [feature for feature in job["features"] if not feature.get("hashed")]


class HashedTerms:
    """The terms of some events, under a job with exactly one column that has `keep_latest`."""

    def __init__(self, model: Model, events: pd.DataFrame) -> None:
        job = model.job
        columns = [feature for feature in job["features"] if feature.get("hashed")]
        (expiring,) = (column for column in columns if "keep_latest" in column)
        self.half_size: int = 1 << job["hash_bits"] - 1
        self.region_count = expiring["keep_latest"]
        self.region_size: int = self.half_size // self.region_count // 8 * 8
        self.weights, self.regions = model.hashed_weights, model.regions
        self.values = [zlib.crc32(text.encode()) for text in events[expiring["name"]].tolist()]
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

    def find_indexes(self, rows: Integers) -> Integers:
        regions = np.array([[self.regions.get(self.values[row], -1)] for row in rows])
        offsets = self.offsets[rows]
        starts = np.where(self.is_expiring, self.half_size + regions * self.region_size, 0)
        return np.where((offsets < 0) | (self.is_expiring & (regions < 0)), -1, starts + offsets)

    def update_weights(self, rows: Integers, residuals: Floats, rate: float, l2: float) -> None:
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


class ModelRun:
    """Scores some events with `model`, and updates that in place."""

    def __init__(self, model: Model, events: pd.DataFrame) -> None:
        self.model = model
        numeric = list_numeric_features(model.job)
        self.features = np.nan_to_num(
            np.column_stack([(events[f["name"]] - f["offset"]) / f["scale"] for f in numeric])
        )
        clip = model.job["optimizer"]["gradient_clip"]
        self.clip_factors = clip / np.maximum(clip, np.abs(self.features).max(axis=1))
        self.labels = events["label"].to_numpy()
        self.terms = HashedTerms(model, events) if "crosses" in model.job else None

    def predict_rows(self, rows: Integers) -> Floats:
        margins = self.features[rows] @ self.model.weights + self.model.intercept
        if self.terms:
            margins += self.model.hashed_weights[self.terms.find_indexes(rows)].sum(axis=1)
        probabilities: Floats = 1 / (1 + np.exp(-margins))
        return probabilities

    def train_rows(self, rows: Integers, probabilities: Floats) -> None:
        model = self.model
        rate, l2 = (model.job["optimizer"][key] for key in ("learning_rate", "l2"))
        residuals = (probabilities - self.labels[rows]) * self.clip_factors[rows]
        model.weights -= rate * (residuals @ self.features[rows] + len(rows) * l2 * model.weights)
        model.intercept -= rate * residuals.sum()
        if self.terms:
            self.terms.update_weights(rows, residuals, rate, l2)


def create_promoted_job(job: Job) -> Job:
    """Returns `job` with the optimizer of its first challenger, if it has one."""
    promoted = dict(job)
    for challenger in promoted.pop("challengers", [])[:1]:
        promoted["optimizer"] = job["optimizer"] | challenger["optimizer"]
    return promoted


class Trainer:
    """Applies micro-batches and changes in their order."""

    def __init__(self, jobs: list[Job], kept_versions: set[int]) -> None:
        job = jobs[0]
        hashed_weights = np.zeros((1 << job.get("hash_bits", 0)) + 1)
        self.model = Model(job, np.zeros(len(list_numeric_features(job))), 0.0, hashed_weights, {})
        self.jobs = jobs
        self.version = 0
        self.is_frozen = False
        self.kept_versions = kept_versions
        self.kept_models = {0: copy.deepcopy(self.model)}
        self.restart_challenger()

    def restart_challenger(self) -> None:
        self.challenger = copy.deepcopy(self.model)
        self.challenger.job = create_promoted_job(self.model.job)
        self.challenger_intercepts: list[float] = []

    def count_omitted_updates(self, export: Job) -> int | None:
        """Returns by how many updates `export` is behind the challenger of this trainer.

        None means that it is no version of that one, as after a restart of both training sinks.
        """
        errors = np.abs(np.array(self.challenger_intercepts[::-1]) - export["intercept"])
        return int(errors.argmin()) if (errors < 1e-12).any() else None

    def promote_challenger(self, export: Job) -> None:
        job = create_promoted_job(self.model.job)
        features = zip(export["features"], export["weights"], strict=True)
        weights = {feature["name"]: weight for feature, weight in features}
        values = export.get("latest_values", [])
        label_numbers = export["state"]["optimizer_state"][-len(values) :]
        regions = sorted(range(len(values)), key=label_numbers.__getitem__)
        self.model = Model(
            job,
            np.array([weights[feature["name"]] for feature in list_numeric_features(job)]),
            export["intercept"],
            np.array([*export.get("hashed_weights", []), 0.0]),
            {values[region] - 2**40: region for region in regions if values[region]},
        )
        self.advance_version()
        self.restart_challenger()

    def advance_version(self) -> None:
        self.version += 1
        if self.version in self.kept_versions:
            self.kept_models[self.version] = copy.deepcopy(self.model)

    def apply_change(self, kind: str, argument: int) -> None:
        if kind in ("freeze", "unfreeze"):
            self.is_frozen = kind == "freeze"
            return
        job = self.jobs[argument] if kind == "job-update" else self.model.job
        if kind == "rollback":
            self.model = copy.deepcopy(self.kept_models[argument])
        self.model.convert_to_job(job)
        self.advance_version()
        self.restart_challenger()

    def score_events(self, events: pd.DataFrame, batches: Integers) -> tuple[Floats, Integers]:
        """Returns the probabilities and model versions of `events`, and trains on them."""
        probabilities, versions = np.empty(len(events)), np.empty(len(events), np.int64)
        served = ModelRun(self.model, events)
        challenger = ModelRun(self.challenger, events) if "challengers" in self.model.job else None
        is_labelled = events["label"].notna().to_numpy()
        for start, end in pairwise([0, *(np.flatnonzero(np.diff(batches)) + 1), len(events)]):
            rows = np.arange(start, end)
            probabilities[rows], versions[rows] = served.predict_rows(rows), self.version
            rows = rows[is_labelled[rows]]
            if len(rows) and not self.is_frozen:
                served.train_rows(rows, probabilities[rows])
                self.advance_version()
                if challenger:
                    challenger.train_rows(rows, challenger.predict_rows(rows))
                    self.challenger_intercepts.append(self.challenger.intercept)
        return probabilities, versions
