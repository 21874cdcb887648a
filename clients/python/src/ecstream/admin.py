"""Managing subscriptions and the model."""

from typing import NamedTuple, Self

import grpc
import numpy as np
from numpy.typing import ArrayLike, NDArray

from ecstream._nodes import Nodes, RejectionError, create_token
from ecstream._numbers import convert_to_float64
from ecstream.config import ClientConfig
from ecstream.errors import UnknownSubscriptionError
from ecstream.v1 import ecstream_pb2 as messages


class Subscription(NamedTuple):
    """`position` is the first offset not yet consumed, and `lag` counts the events from there."""

    name: str
    position: int
    lag: int


class Model(NamedTuple):
    """Coefficients that apply to standardized features, in the job's feature order."""

    weights: NDArray[np.float64]
    intercept: float
    version: int


class AdminClient:
    """With TLS it needs the admin certificate. A call that times out raises UnknownOutcomeError."""

    def __init__(self, config: ClientConfig) -> None:
        self._nodes = Nodes("sink", config.sink_addresses, config)

    def list_subscriptions(self) -> list[Subscription]:
        response = self._nodes.call_method(
            "Results/ListSubscriptions",
            messages.ListSubscriptionsRequest(),
            messages.ListSubscriptionsResponse,
        )
        return [_convert_subscription(message) for message in response.subscriptions]

    def create_subscription(self, name: str, start_at_end: bool = False) -> Subscription:
        """Creates a subscription at the first retained offset, or returns the existing one."""
        request = messages.CreateSubscriptionRequest(name=name, start_at_end=start_at_end)
        return _convert_subscription(
            self._nodes.call_method("Admin/CreateSubscription", request, messages.Subscription)
        )

    def delete_subscription(self, name: str) -> None:
        # NOT_FOUND also answers the retry of a successful call, so existence is checked separately.
        if all(subscription.name != name for subscription in self.list_subscriptions()):
            raise UnknownSubscriptionError(name)
        request = messages.DeleteSubscriptionRequest(name=name)
        try:
            self._nodes.call_method("Admin/DeleteSubscription", request, messages.Subscription)
        except RejectionError as error:
            if error.code != grpc.StatusCode.NOT_FOUND:
                raise

    def export_model(self) -> Model:
        """Returns the model after everything that was committed before the call."""
        response = self._nodes.call_method(
            "Admin/ExportModel", messages.ExportModelRequest(), messages.ExportModelResponse
        )
        coefficients = response.coefficients
        return Model(np.array(coefficients.weights), coefficients.intercept, response.model_version)

    def import_model(self, weights: ArrayLike, intercept: float) -> int:
        """Replaces the model, resets the optimizer, and returns the first offset that it scores."""
        request = messages.ImportModelRequest(
            coefficients=messages.Coefficients(
                weights=convert_to_float64(weights).ravel().tolist(), intercept=intercept
            ),
            import_token=create_token(),
        )
        return self._nodes.call_method(
            "Admin/ImportModel", request, messages.ImportModelResponse
        ).first_offset

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def _convert_subscription(message: messages.Subscription) -> Subscription:
    return Subscription(message.name, message.position, message.lag)
