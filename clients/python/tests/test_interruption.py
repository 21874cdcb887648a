"""An exception from a signal handler, at every call within `poll`."""

import itertools
import sys
from types import FrameType

import pytest
from fake_node import start_fake_node
from test_first_copy import SinkHandler

from ecstream import ClientConfig, Subscriber


class SignalHandlerError(Exception):
    pass


def poll_with_interruption(subscriber: Subscriber, call_index: int) -> bool:
    """Raises where CPython runs handlers: at a function's start, and after a call of C code.

    Checks `next_offset`, and returns whether `poll` had a call with `call_index`.
    """
    call_indexes = itertools.count()

    def interrupt_call(frame: FrameType, event: str, _argument: object) -> None:
        is_in_client = frame.f_code is not poll_with_interruption.__code__
        if event in ("call", "c_return") and is_in_client and next(call_indexes) == call_index:
            raise SignalHandlerError

    sys.setprofile(interrupt_call)
    try:
        results = subscriber.poll(timeout_seconds=20, min_count=3)
    except SignalHandlerError:
        assert subscriber.next_offset == 0
        return True
    finally:
        sys.setprofile(None)
    assert subscriber.next_offset == len(results)
    return next(call_indexes) > call_index


# Python reports and ignores an exception in a finalizer.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_an_interrupted_poll_returns_and_keeps_next_offset() -> None:
    sink = SinkHandler(sends_notices=True)
    with start_fake_node(sink) as address:
        for call_index in itertools.count():
            sink.result_count = 0
            with Subscriber(ClientConfig([], [address])) as subscriber:
                sink.result_count = 3
                if not poll_with_interruption(subscriber, call_index):
                    break
    assert call_index > 50
