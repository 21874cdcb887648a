"""Times the client: measure_throughput.py CLUSTER_YAML [EVENT_COUNT [freight|gaussian]].

The events train the cluster's model, so use a fresh scratch cluster.
"""

import argparse
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream import AdminClient, ClientConfig, Events, Producer, Subscriber

NAME = "throughput"


@contextmanager
def report_rate(description: str, event_count: int) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(f"{description}: {event_count / (time.perf_counter() - start):,.0f} events/s")


def generate_features(data: str, event_count: int, feature_count: int) -> NDArray[np.float64]:
    """Returns full-precision values, or for `freight` also timestamps, decimals and flags."""
    generator = np.random.default_rng(0)
    features = generator.normal(size=(feature_count, event_count))
    if data == "freight":
        for index, column in enumerate(features):
            match index % 10:
                case 0:
                    column[:] = np.round(1.79e9 + 1e5 * column)
                case 1 | 4 | 7:
                    column[:] = column > 0.8
                case 5:
                    column[:] = np.exp(0.5 * column)
                case 9:
                    column[:] = np.round(5 * column, 1 + index // 10 % 4)
                    column[generator.random(event_count) < 0.3] = np.nan
                case _:
                    column[:] = np.round(np.exp(3 + 1.2 * column), index % 4)
    return np.ascontiguousarray(features.T)


def measure_throughput(config: ClientConfig, event_count: int, data: str) -> None:
    with Producer(config, NAME) as producer, Subscriber(config, NAME) as subscriber:
        generator = np.random.default_rng()
        features = generate_features(data, event_count, len(producer.feature_names))
        streams = [f"stream-{index}" for index in generator.zipf(1.2, event_count) % 10_000]
        event_ids = np.arange(event_count)
        labels = generator.choice([0, 1, np.nan], event_count, p=[0.01, 0.01, 0.98])
        frame = pd.DataFrame(features, columns=producer.feature_names).assign(
            stream=streams, event_id=event_ids, label=labels
        )
        with report_rate("send arrays", event_count):
            producer.send(Events(streams, event_ids, features, labels))
        with report_rate("send frame", event_count):
            producer.send(frame)
        with report_rate("poll arrays", 2 * event_count):
            results = subscriber.poll(min_count=2 * event_count)
        with report_rate("convert to frame", 2 * event_count):
            results.to_frame()
        np.testing.assert_array_equal(results.event_ids, np.tile(event_ids, 2))
        subscriber.commit(results.next_offset)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_yaml")
    parser.add_argument("event_count", nargs="?", type=int, default=2_000_000)
    parser.add_argument("data", nargs="?", choices=["freight", "gaussian"], default="freight")
    arguments = parser.parse_args()
    client_config = ClientConfig.read_file(arguments.cluster_yaml, identity="admin")
    with AdminClient(client_config) as admin:
        admin.create_subscription(NAME, start_at_end=True)
        try:
            measure_throughput(client_config, arguments.event_count, arguments.data)
        finally:
            admin.delete_subscription(NAME)
