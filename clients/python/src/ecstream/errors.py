"""The exceptions of the client."""


class ClientError(Exception):
    """A failure that retrying did not or cannot resolve."""

    def __reduce__(self) -> tuple[object, ...]:
        # The default passes `args` to __init__, whose parameters differ in subclasses.
        return _restore_error, (type(self), self.args), vars(self)


def _restore_error(error_type: type[ClientError], args: tuple[object, ...]) -> ClientError:
    return error_type.__new__(error_type, *args)


class InvalidEventError(ValueError):
    """Events that the job cannot accept. Nothing of the call was sent."""


class UnknownOutcomeError(ClientError):
    """The client stopped waiting for an answer. The operation may or may not have taken effect."""


class ProducerFencedError(ClientError):
    """Another instance opened the producer id.

    Of this instance's events, exactly those below `committed_sequence` are committed.
    """

    def __init__(self, producer_id: str, committed_sequence: int) -> None:
        super().__init__(
            f"another instance opened producer id {producer_id!r}; the events from sequence "
            f"{committed_sequence} on were not committed. Give each concurrent producer its own id"
        )
        self.committed_sequence = committed_sequence


class SubscriberFencedError(ClientError):
    """Another reader has opened the shard, and gets the results that this one has not committed."""


class UnknownSubscriptionError(ClientError):
    """The cluster has no subscription of the given name, or not the one that was opened."""

    def __init__(self, name: str) -> None:
        super().__init__(
            f"subscription {name!r} does not exist, or was deleted while it was open; see "
            "'ecstream subscription list|create'"
        )


class EventsSkippedError(ClientError):
    """The events from `first_offset` up to `end_offset` were lost, and have no results.

    Their streams are unknown, so this is also raised under a stream filter. The subscriber stays
    open, and its next poll continues at `end_offset`.
    """

    def __init__(self, message: str, first_offset: int, end_offset: int) -> None:
        super().__init__(message)
        self.first_offset = first_offset
        self.end_offset = end_offset


class OffsetReleasedError(ClientError):
    """The requested offset is no longer retained: it was consumed, or the subscription expired."""
