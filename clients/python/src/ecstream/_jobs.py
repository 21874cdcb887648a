"""Selects the job whose columns a frame has, for a cluster that has had job updates."""

import warnings
from collections.abc import Sequence
from typing import Literal

import pandas as pd

from ecstream._arguments import validate_unsigned
from ecstream._frames import (
    FeatureSource,
    FrameColumns,
    is_category_of,
    list_column_names,
    normalize_name,
)
from ecstream._nodes import Nodes
from ecstream.events import Events
from ecstream.v1.ecstream_pb2 import GetJobRequest, JobDescription

JobEpoch = int | Literal["latest"] | None


def fetch_jobs(nodes: Nodes, job_epoch: JobEpoch) -> list[JobDescription]:
    """Returns the job of `job_epoch`, or for None the first job and one per later feature list."""
    if job_epoch is not None:
        return [_fetch_job(nodes, job_epoch)]
    jobs = [_fetch_job(nodes, "latest")]
    while jobs[0].job_epoch > 0:
        jobs.insert(0, _fetch_job(nodes, max(0, jobs[0].features_epoch - 1)))
    return jobs


def list_feature_names(job: JobDescription) -> list[str]:
    return [feature.name for feature in job.features]


def convert_frame(
    frame: pd.DataFrame, jobs: Sequence[JobDescription], allow_labels_without_features: bool = False
) -> tuple[Events, JobDescription]:
    """Converts `frame` for the last of `jobs` whose features it has, and returns that job too."""
    columns = FrameColumns(frame)
    selected_job = next(
        (job for job in reversed(jobs) if all(map(columns.has_column, _list_feature_columns(job)))),
        jobs[-1],
    )
    feature_names = list_feature_names(selected_job)
    if missing_names := sorted(set(list_feature_names(jobs[-1])).difference(feature_names)):
        warnings.warn(
            f"the frame has the features of an earlier job, so {missing_names} are missing",
            stacklevel=3,
        )
    names = _select_column_names(columns, jobs)
    label_job = next(
        (job for job in reversed(jobs) if _list_column_names(job)[2] == names[2]), JobDescription()
    )
    events = Events.convert_frame(
        frame,
        _list_feature_sources(selected_job),
        *names,
        label_values=(label_job.negative_label, label_job.positive_label)
        if label_job.positive_label
        else None,
        allow_labels_without_features=allow_labels_without_features,
    )
    return events, selected_job


def _list_feature_sources(job: JobDescription) -> list[FeatureSource]:
    return list(map(_describe_source, job.features))


def _describe_source(feature: JobDescription.Feature) -> FeatureSource:
    if feature.is_hashed:
        return (feature.name,)
    if feature.is_exact:
        return feature.column, feature.category, "exact"
    return (feature.column, feature.category) if feature.category else feature.name


def _list_feature_columns(job: JobDescription) -> list[str]:
    return list_column_names(_list_feature_sources(job))


def _select_column_names(columns: FrameColumns, jobs: Sequence[JobDescription]) -> list[str]:
    """Returns the names of the stream, the id and the label: the newest that the frame has."""
    found_names: dict[int, str] = {}
    used_names: set[str] = set()
    for job in [*reversed(jobs), JobDescription()]:
        stream_column = _list_column_names(job)[0]
        features = [
            item for item in _list_feature_sources(job) if not is_category_of(item, stream_column)
        ]
        used_names.update(map(normalize_name, list_column_names(features)))
        for field, name in enumerate(_list_column_names(job)):
            if columns.has_column(name) and normalize_name(name) not in used_names:
                found_names.setdefault(field, name)
            used_names.add(normalize_name(name))
    return [found_names.get(field, name) for field, name in enumerate(_list_column_names(jobs[-1]))]


def _list_column_names(job: JobDescription) -> list[str]:
    return [job.stream_column or "stream", job.id_column or "event_id", job.label_column or "label"]


def _fetch_job(nodes: Nodes, job_epoch: int | Literal["latest"]) -> JobDescription:
    if job_epoch == "latest":
        request = GetJobRequest(is_latest=True)
    else:
        validate_unsigned("job_epoch", job_epoch)
        request = GetJobRequest(job_epoch=job_epoch)
    return nodes.call_method("Ingest/GetJob", request, JobDescription)
