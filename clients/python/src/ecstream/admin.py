"""Managing subscriptions, producer ids and the model."""

import weakref
from collections.abc import Iterable
from typing import NamedTuple, Self

import grpc
import numpy as np
from numpy.typing import ArrayLike, NDArray

from ecstream._arguments import validate_unsigned
from ecstream._forks import check_process, is_forked
from ecstream._node_directory import SinkWatcher
from ecstream._nodes import Nodes, RejectionError, create_token
from ecstream._numbers import convert_to_float64
from ecstream.config import ClientConfig
from ecstream.errors import ClientError, OffsetReleasedError, UnknownSubscriptionError
from ecstream.v1 import ecstream_pb2 as messages


class Subscription(NamedTuple):
    """`position` is the first offset not yet consumed, and `lag` counts the events from there.

    It is a tuple of these three; `AdminClient.describe_subscription` returns the options.
    """

    name: str
    position: int
    lag: int


class SubscriptionOptions(NamedTuple):
    """The arguments of `create_subscription`, and whether `max_lag` was exceeded."""

    streams: list[str]
    stream_prefixes: list[str]
    max_lag: int
    is_expired: bool
    unlabelled_only: bool = False


class ProducerDescription(NamedTuple):
    """`state` is "existing", "deleted", or "unused" for an id that can be opened at sequence 0."""

    producer_id: str
    state: str
    epoch: int
    committed_sequence: int
    cursor_bytes: int


class Model(NamedTuple):
    """Coefficients that apply to standardized features, in the job's feature order."""

    weights: NDArray[np.float64]
    intercept: float
    version: int


class HashedModel(NamedTuple):
    """A `Model` with the table of a job that has hashed columns."""

    weights: NDArray[np.float64]
    intercept: float
    version: int
    hashed_weights: NDArray[np.float64]
    latest_values: NDArray[np.float64]


class AdminClient:
    """With TLS it needs the admin certificate. A call that times out raises UnknownOutcomeError."""

    def __init__(self, config: ClientConfig) -> None:
        self._nodes = Nodes("sink", config.sink_addresses, config)
        self._watcher = SinkWatcher(config)
        weakref.finalize(self, self._watcher.request_stop)

    def list_subscriptions(self) -> list[Subscription]:
        return list(map(_convert_subscription, self._fetch_subscriptions().subscriptions))

    def list_shards(self, name: str) -> list[Subscription]:
        """Returns the position and the lag of each shard of a subscription, by shard index."""
        shards = self._fetch_subscription(name).shards
        return [Subscription(name, shard.position, shard.lag) for shard in shards]

    def describe_subscription(self, name: str) -> SubscriptionOptions:
        message = self._fetch_subscription(name)
        streams, prefixes = list(message.filter.names), list(message.filter.prefixes)
        return SubscriptionOptions(
            streams, prefixes, message.max_lag, message.is_expired, message.filter.unlabelled_only
        )

    def create_subscription(
        self,
        name: str,
        start_at_end: bool = False,
        *,
        streams: str | Iterable[str] | None = None,
        stream_prefixes: str | Iterable[str] | None = None,
        unlabelled_only: bool = False,
        max_lag: int = 0,
        shards: int = 0,
    ) -> Subscription:
        """Creates a subscription at the first retained offset, or returns the existing one.

        Args:
            streams: with this or `stream_prefixes`, it has only the results of matching streams.
            unlabelled_only: it omits the results of labelled events.
            max_lag: unless 0, it expires once it is more than this many offsets behind.
            shards: unless 0, its streams are divided among this many shards, at most 256.

        Raises:
            OffsetReleasedError: the existing subscription has expired.
            ClientError: the existing subscription has other options.
        """
        validate_unsigned("max_lag", max_lag)
        validate_unsigned("shards", shards, bit_count=31)
        request = messages.CreateSubscriptionRequest(
            name=name,
            start_at_end=start_at_end,
            max_lag=max_lag,
            shard_count=shards,
            creation_token=create_token(),
        )
        if streams is not None or stream_prefixes is not None:
            request.filter.names.extend(_list_names(streams))
            request.filter.prefixes.extend(_list_names(stream_prefixes))
            if not request.filter.names and not request.filter.prefixes:
                raise ClientError(
                    "filter has 0 names and prefixes; omit streams and stream_prefixes to read "
                    "every stream"
                )
        if unlabelled_only:
            request.filter.unlabelled_only = True
        listing = self._fetch_subscriptions()
        request.min_creation_count = listing.creation_count
        try:
            created = self._get_nodes().call_method(
                "Admin/CreateSubscription", request, messages.Subscription
            )
        except RejectionError as error:
            # For a new name, OUT_OF_RANGE reports a limit of the cluster.
            is_existing = any(message.name == name for message in listing.subscriptions)
            if is_existing and error.code == grpc.StatusCode.OUT_OF_RANGE:
                raise OffsetReleasedError(str(error)) from error
            raise
        if shards and not created.shards:
            raise ClientError(
                f"subscription {name!r} has no shards: the cluster runs an older release than "
                "this client"
            )
        return _convert_subscription(created)

    def divide_subscription(self, name: str, shards: int) -> None:
        """Gives a subscription `shards` shards at its position, which ends its subscribers."""
        validate_unsigned("shards", shards, bit_count=31)
        request = messages.DivideSubscriptionRequest(
            subscription=name,
            shard_count=shards,
            expected_creation_token=self._fetch_subscription(name).creation_token,
        )
        self._get_nodes().call_method("Results/DivideSubscription", request, messages.Subscription)

    def delete_subscription(self, name: str) -> None:
        # NOT_FOUND also answers the retry of a successful call, so existence is checked separately.
        request = messages.DeleteSubscriptionRequest(
            name=name, expected_creation_token=self._fetch_subscription(name).creation_token
        )
        try:
            self._get_nodes().call_method(
                "Admin/DeleteSubscription", request, messages.Subscription
            )
        except RejectionError as error:
            if error.code != grpc.StatusCode.NOT_FOUND:
                raise

    def list_producers(self, prefix: str = "") -> list[ProducerDescription]:
        """Returns the existing producer ids that start with `prefix`, in ascending order."""
        request = messages.ListProducersRequest(prefix=prefix)
        producers: list[ProducerDescription] = []
        while (
            page := self._get_nodes()
            .call_method("Admin/ListProducers", request, messages.ListProducersResponse)
            .producers
        ):
            producers += map(_convert_producer, page)
            request.after_id = page[-1].producer_id
        return producers

    def describe_producer(self, producer_id: str) -> ProducerDescription:
        """Describes `producer_id`, which need not exist, without fencing its instance."""
        request = messages.DescribeProducerRequest(producer_id=producer_id)
        return _convert_producer(
            self._get_nodes().call_method(
                "Admin/DescribeProducer", request, messages.ProducerDescription
            )
        )

    def delete_producer(self, producer: ProducerDescription, allow_reuse: bool = False) -> None:
        """Deletes a producer id with its committed sequence and cursor, and fences its instances.

        Args:
            producer: from `list_producers` or `describe_producer`.
            allow_reuse: the id can be opened again, at sequence 0. Input that is then sent again is
                committed again.

        Raises:
            ClientError: the id was opened, or has committed events, since its description.
        """
        request = messages.DeleteProducerRequest(
            producer_id=producer.producer_id,
            expected_epoch=producer.epoch,
            expected_sequence=producer.committed_sequence,
            allow_reuse=allow_reuse,
        )
        response = self._get_nodes().call_method(
            "Admin/DeleteProducer", request, messages.DeleteProducerResponse
        )
        if not response.is_deleted:
            raise ClientError(
                f"producer id {producer.producer_id!r} changed since its description and was not "
                "deleted; stop its producer, describe it again and repeat the deletion"
            )

    def export_model(self, *, job_epoch: int | None = None) -> Model:
        """Returns the model after everything that was committed before the call.

        Raises:
            ClientError: the model's job is not that of `job_epoch`, or for None, does not have the
                first job's features and scaling. Also if that job has hashed columns.
        """
        model = self.export_hashed_model(job_epoch=job_epoch)
        if len(model.hashed_weights) > 0:
            raise ClientError("the model has hashed weights; call export_hashed_model")
        return Model(model.weights, model.intercept, model.version)

    def export_hashed_model(self, *, job_epoch: int | None = None) -> HashedModel:
        """Like `export_model`, for a job with or without hashed columns."""
        request = messages.ExportModelRequest(includes_job=job_epoch is not None)
        response = self._get_nodes().call_method(
            "Admin/ExportModel", request, messages.ExportModelResponse, is_bulk=True
        )
        if job_epoch not in (None, response.job_epoch):
            raise ClientError(
                f"the model has job epoch {response.job_epoch}, expected {job_epoch}; read its "
                "features with `ecstream job show`, and pass its job_epoch"
            )
        coefficients = response.coefficients
        return HashedModel(
            np.array(coefficients.weights),
            coefficients.intercept,
            response.model_version,
            np.array(coefficients.hashed_weights),
            np.array(coefficients.latest_values),
        )

    def import_model(
        self,
        weights: ArrayLike,
        intercept: float,
        *,
        job_epoch: int = 0,
        hashed_weights: ArrayLike = (),
        latest_values: ArrayLike = (),
    ) -> int:
        """Replaces the model, resets the optimizer, and returns the first offset that it scores.

        The job of `job_epoch` must have the features and the scaling of the current job. If it
        has hashed columns, pass the last two fields of a `HashedModel` too.
        """
        validate_unsigned("job_epoch", job_epoch)
        request = messages.ImportModelRequest(
            coefficients=messages.Coefficients(
                weights=convert_to_float64(weights).ravel().tolist(),
                intercept=intercept,
                hashed_weights=convert_to_float64(hashed_weights).ravel().tolist(),
                latest_values=convert_to_float64(latest_values).ravel().tolist(),
            ),
            import_token=create_token(),
            job_epoch=job_epoch,
            min_batch=self._fetch_subscriptions().next_batch,
        )
        return (
            self._get_nodes()
            .call_method("Admin/ImportModel", request, messages.ImportModelResponse, is_bulk=True)
            .first_offset
        )

    def close(self) -> None:
        if is_forked():
            return
        self._watcher.close()
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _get_nodes(self) -> Nodes:
        check_process()
        if (addresses := self._watcher.addresses) != self._nodes.addresses:
            self._nodes.set_nodes(addresses)
        return self._nodes

    def _fetch_subscription(self, name: str) -> messages.Subscription:
        for message in self._fetch_subscriptions().subscriptions:
            if message.name == name:
                return message
        raise UnknownSubscriptionError(name)

    def _fetch_subscriptions(self) -> messages.ListSubscriptionsResponse:
        return self._get_nodes().call_method(
            "Results/ListSubscriptions",
            messages.ListSubscriptionsRequest(),
            messages.ListSubscriptionsResponse,
        )


def _list_names(names: str | Iterable[str] | None) -> list[str]:
    if names is None:
        return []
    return [names] if isinstance(names, str) else list(names)


def _convert_subscription(message: messages.Subscription) -> Subscription:
    return Subscription(message.name, message.position, message.lag)


def _convert_producer(message: messages.ProducerDescription) -> ProducerDescription:
    return ProducerDescription(
        message.producer_id,
        messages.ProducerDescription.State.Name(message.state).removeprefix("STATE_").lower(),
        message.epoch,
        message.committed_sequence,
        message.cursor_bytes,
    )
