"""Reading a response stream with a timeout."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import grpc

ResponseT = TypeVar("ResponseT")

TICK_SECONDS = 0.01
_MAX_TICK_CREDIT_SECONDS = 0.02


class Clock:
    """The time for failure detection.

    A tick advances it by a bounded step, so that a pause of this process, or the time between two
    calls of the client, is not mistaken for the inactivity of a node.
    """

    def __init__(self) -> None:
        self.seconds = 0.0
        self._last_tick = time.monotonic()

    def advance_time(self) -> None:
        now = time.monotonic()
        self.seconds += min(now - self._last_tick, _MAX_TICK_CREDIT_SECONDS)
        self._last_tick = now


class Notification:
    """Wakes one waiting thread.

    An exception from a signal handler can leave the lock of a threading.Event or a queue.Queue
    held, because their locking is Python code. That of a queue.SimpleQueue is not.
    """

    def __init__(self) -> None:
        self._signals: queue.SimpleQueue[None] = queue.SimpleQueue()

    def notify_waiter(self) -> None:
        if self._signals.empty():
            self._signals.put(None)

    def await_notification(self, timeout_seconds: float | None = None) -> None:
        """Consumes a notification. One that precedes the call counts."""
        with contextlib.suppress(queue.Empty):
            self._signals.get(timeout=timeout_seconds)


class ResponseReader(Generic[ResponseT]):
    """Reads a call on its own thread. It keeps the last heartbeat and queues other responses.

    It stops reading while `capacity` responses are queued, so flow control holds back the node.
    The thread calls `on_activity` after each response, and at the end of the call.
    """

    def __init__(
        self,
        call: grpc.Call,
        is_heartbeat: Callable[[ResponseT], bool],
        capacity: float,
        on_activity: Callable[[], None] = lambda: None,
    ) -> None:
        self.call = call
        self.heartbeat: ResponseT | None = None
        self.has_ended = False
        self._is_heartbeat = is_heartbeat
        self._on_activity = on_activity
        self._responses: queue.SimpleQueue[ResponseT] = queue.SimpleQueue()
        self._capacity = capacity
        self._capacity_freed = Notification()
        self._is_cancelled = False
        threading.Thread(target=self._read_responses, name="ecstream-reader", daemon=True).start()

    def is_exhausted(self) -> bool:
        """Returns whether the call has ended and every response is taken."""
        return self.has_ended and self._responses.empty()

    def is_blocked(self) -> bool:
        return self._responses.qsize() >= self._capacity

    def take_responses(self, timeout_seconds: float) -> list[ResponseT]:
        """Waits up to `timeout_seconds` for a response, and returns all that are queued."""
        try:
            first = self._responses.get(timeout=timeout_seconds)
        except queue.Empty:
            return []
        responses = [first, *(self._responses.get() for _ in range(self._responses.qsize()))]
        self._capacity_freed.notify_waiter()
        return responses

    def cancel(self) -> None:
        self._is_cancelled = True
        self._capacity_freed.notify_waiter()
        self.call.cancel()

    def _read_responses(self) -> None:
        # The owner reads the status from the call.
        with contextlib.suppress(grpc.RpcError):
            for response in self.call:
                if self._is_cancelled:
                    break
                if self._is_heartbeat(response):
                    self.heartbeat = response
                else:
                    self._responses.put(response)
                self._on_activity()
                while self.is_blocked() and not self._is_cancelled:
                    self._capacity_freed.await_notification()
        self.has_ended = True
        self._on_activity()
