"""The status that ends a Subscribe call at events that `cluster skip-lost` has given up."""

import re

import grpc

from ecstream._pair_reader import Status
from ecstream.errors import EventsSkippedError

_DESCRIPTION = re.compile(r"offsets ([0-9]{1,18})-([0-9]{1,18}) are skipped")


def find_skip(status: Status) -> EventsSkippedError | None:
    match = _DESCRIPTION.match(status.description or "")
    if status.code != grpc.StatusCode.DATA_LOSS or not match:
        return None
    return EventsSkippedError(status.description, int(match[1]), int(match[2]) + 1)
