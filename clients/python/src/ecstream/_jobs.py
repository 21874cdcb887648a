"""Selects the job whose columns a frame has, for a cluster that has had job updates."""

from collections.abc import Sequence
from typing import Literal

import pandas as pd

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
    frame: pd.DataFrame, jobs: Sequence[JobDescription]
) -> tuple[Events, JobDescription]:
    """Converts `frame` for the last of `jobs` whose features it has, and returns that job too."""
    columns = set(frame.columns)
    selected_job = next(
        (job for job in reversed(jobs) if columns.issuperset(list_feature_names(job))), jobs[-1]
    )
    names = ["stream", "event_id", "label"]
    for job in jobs:
        for index, name in enumerate((job.stream_column, job.id_column, job.label_column)):
            if name and name in columns:
                names[index] = name
    return Events.convert_frame(frame, list_feature_names(selected_job), *names), selected_job


def _fetch_job(nodes: Nodes, job_epoch: int | Literal["latest"]) -> JobDescription:
    request = (
        GetJobRequest(is_latest=True)
        if job_epoch == "latest"
        else GetJobRequest(job_epoch=job_epoch)
    )
    return nodes.call_method("Ingest/GetJob", request, JobDescription)
