"""Times the client on generated events: measure_throughput.py CLUSTER_YAML [EVENT_COUNT].

The events train the cluster's model, so use a fresh scratch cluster.
"""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pandas as pd

from ecstream import ClientConfig, Events, Producer, Subscriber


@contextmanager
def report_rate(description: str, event_count: int) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(f"{description}: {event_count / (time.perf_counter() - start):,.0f} events/s")


def measure_throughput(config: ClientConfig, event_count: int) -> None:
    with Producer(config, "throughput") as producer, Subscriber(config) as subscriber:
        generator = np.random.default_rng()
        features = generator.normal(size=(event_count, len(producer.feature_names)))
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
    measure_throughput(
        ClientConfig.read_file(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 2_000_000
    )
