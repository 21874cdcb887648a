import pickle
import socket

import grpc
import pytest

import ecstream
from ecstream._nodes import RejectionError

ERRORS = [
    ecstream.ClientError("message"),
    ecstream.EventsSkippedError("message", first_offset=3, end_offset=5),
    ecstream.InvalidEventError("message"),
    ecstream.OffsetReleasedError("message"),
    ecstream.ProducerFencedError("producer", committed_sequence=7),
    ecstream.SubscriberFencedError("message"),
    ecstream.UnknownOutcomeError("message"),
    ecstream.UnknownSubscriptionError("name"),
    RejectionError("message", grpc.StatusCode.NOT_FOUND),
]


@pytest.mark.parametrize("error", ERRORS, ids=lambda error: type(error).__name__)
def test_pickling_keeps_the_type_message_and_attributes(error: Exception) -> None:
    error.add_note("note")

    restored = pickle.loads(pickle.dumps(error))

    assert (type(restored), str(restored), vars(restored)) == (type(error), str(error), vars(error))


def test_every_client_error_is_covered() -> None:
    assert set(ecstream.ClientError.__subclasses__()) <= set(map(type, ERRORS))


def test_a_timeout_while_opening_a_subscriber_is_an_unknown_outcome() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_sink:
        address = f"127.0.0.1:{silent_sink.getsockname()[1]}"

        with pytest.raises(ecstream.UnknownOutcomeError, match="no sink accepted"):
            ecstream.Subscriber(ecstream.ClientConfig([], [address], timeout_seconds=0.1))
