"""Encodes the events of one send into its requests; journal/python-packing.md gives the reasons."""

import threading
import time

from ecstream._bundles import MessageParts, encode_field
from ecstream.events import Events
from ecstream.v1.ecstream_pb2 import EventColumns, JobDescription, PackedEvents, ProduceRequest

_CHUNK_VALUE_COUNT = 800_000
# With fewer events in a request, the column headers take most of the time.
_MIN_PACKED_REQUEST_SIZE = 64
# The other columns of an event take as long to pack as this many features.
_OVERHEAD_VALUE_COUNT = 10
# Packing a chunk takes about as long as sending one plain, so the next one would finish too late.
_MIN_LEAD_CHUNK_COUNT = 2
_MAX_LEAD_CHUNK_COUNT = 4
# In a process that is busier than this share of a core, packing would take the GIL from sending.
_MAX_CPU_SHARE = 0.75


class RequestEncoder:
    """Packs *chunks* of consecutive requests on a thread, ahead of the request that is being sent.

    Packing an event takes more CPU time than sending it plain, so it uses only the time in which
    the process waits, as for a slow connection. A request that is not packed when its turn comes is
    sent plain, and the source packs it. Thread-safe.
    """

    def __init__(self, events: Events, job: JobDescription) -> None:
        self._events = events
        self._request_size = request_size = job.max_request_events
        # The requests of a chunk have equal sizes, so a shorter last request stays plain.
        self._packable_end = (
            len(events) - len(events) % request_size
            if request_size >= _MIN_PACKED_REQUEST_SIZE
            else 0
        )
        request_value_count = request_size * (len(job.features) + _OVERHEAD_VALUE_COUNT)
        self._chunk_size = request_size * max(1, _CHUNK_VALUE_COUNT // request_value_count)
        self._lock = threading.Lock()
        self._packed_by_start: dict[int, PackedEvents] = {}
        self._next_chunk_start = 0
        self._is_packing = False
        self._packer: threading.Thread | None = None
        self._start_seconds = time.monotonic()
        self._start_cpu_seconds = time.process_time()

    def encode_events(self, start: int, end: int, request: ProduceRequest) -> MessageParts:
        """Serializes `request` with the events from `start` up to `end`."""
        with self._lock:
            packed = self._packed_by_start.pop(start, None)
            if not self._is_packing:
                self._start_packing_after(start)
        if packed is not None:
            request.packed_events.CopyFrom(packed)
            return [request.SerializeToString()]
        columns = EventColumns()
        self._events.encode_rows(start, end, columns)
        features = encode_field(
            EventColumns.FEATURES_FIELD_NUMBER, [self._events.view_features(start, end)]
        )
        events = encode_field(
            ProduceRequest.EVENTS_FIELD_NUMBER, [columns.SerializeToString(), *features]
        )
        return [request.SerializeToString(), *events]

    def await_packer(self) -> None:
        """Waits until no thread reads the events. Call it after the last `encode_events`."""
        if self._packer is not None:
            self._packer.join()

    def _start_packing_after(self, row: int) -> None:
        start = max(self._next_chunk_start, row + _MIN_LEAD_CHUNK_COUNT * self._chunk_size)
        lead_end = row + _MAX_LEAD_CHUNK_COUNT * self._chunk_size
        if start < min(self._packable_end, lead_end) and self._has_idle_time():
            self._next_chunk_start = end = min(start + self._chunk_size, self._packable_end)
            self._is_packing = True
            for overtaken_start in [first for first in self._packed_by_start if first < row]:
                del self._packed_by_start[overtaken_start]
            # A ThreadPoolExecutor would reject work once the main thread has ended.
            packer = threading.Thread(
                target=self._pack_chunk, args=(start, end), name="ecstream-packer", daemon=True
            )
            packer.start()
            self._packer = packer

    def _has_idle_time(self) -> bool:
        cpu_seconds = time.process_time() - self._start_cpu_seconds
        return cpu_seconds <= _MAX_CPU_SHARE * (time.monotonic() - self._start_seconds)

    def _pack_chunk(self, start: int, end: int) -> None:
        packed = self._events.pack_rows(start, end, self._request_size)
        starts = range(start, end, self._request_size)
        with self._lock:
            self._packed_by_start.update(zip(starts, packed, strict=True))
            self._is_packing = False
