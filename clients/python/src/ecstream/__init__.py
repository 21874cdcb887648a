"""Client of ecstream: events in, predictions out, exactly once."""

from ecstream.admin import (
    AdminClient,
    HashedModel,
    Model,
    ProducerDescription,
    Subscription,
    SubscriptionOptions,
)
from ecstream.config import ClientConfig, TlsFiles
from ecstream.errors import (
    ClientError,
    EventsSkippedError,
    InvalidEventError,
    OffsetReleasedError,
    ProducerFencedError,
    SubscriberFencedError,
    UnknownOutcomeError,
    UnknownSubscriptionError,
)
from ecstream.events import Events
from ecstream.hashing import hash_text
from ecstream.producer import Producer
from ecstream.results import Results
from ecstream.subscriber import Subscriber

__all__ = [
    "AdminClient",
    "ClientConfig",
    "ClientError",
    "Events",
    "EventsSkippedError",
    "HashedModel",
    "InvalidEventError",
    "Model",
    "OffsetReleasedError",
    "Producer",
    "ProducerDescription",
    "ProducerFencedError",
    "Results",
    "Subscriber",
    "SubscriberFencedError",
    "Subscription",
    "SubscriptionOptions",
    "TlsFiles",
    "UnknownOutcomeError",
    "UnknownSubscriptionError",
    "hash_text",
]
