import pickle

import grpc
import pytest

import ecstream
from ecstream._nodes import RejectionError

ERRORS = [
    ecstream.ClientError("message"),
    ecstream.InvalidEventError("message"),
    ecstream.OffsetReleasedError("message"),
    ecstream.ProducerFencedError("producer", committed_sequence=7),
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
