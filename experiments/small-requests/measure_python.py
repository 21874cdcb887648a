"""Times Python producers of small requests: measure_python.py CLUSTER_YAML.

Each producer sends requests of 10 events from its own thread, one at a time. The events train the
cluster's model, so use a scratch cluster.
"""

import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np

from ecstream import ClientConfig, Events, Producer

REQUEST_EVENT_COUNT = 10
DURATION_SECONDS = 4


def send_requests(producer: Producer) -> list[float]:
    """Returns the seconds that each request took."""
    features = np.random.default_rng().normal(
        size=(REQUEST_EVENT_COUNT, len(producer.feature_names))
    )
    streams = [f"stream-{index}" for index in range(REQUEST_EVENT_COUNT)]
    latencies = []
    end_time = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < end_time:
        producer.send(Events(streams, np.arange(REQUEST_EVENT_COUNT), features))
        latencies.append(time.monotonic() - start_time)
    return latencies


def measure_producers(config: ClientConfig, producer_count: int) -> None:
    with ExitStack() as stack:
        producers = [
            stack.enter_context(Producer(config, f"python-{index}"))
            for index in range(producer_count)
        ]
        time.sleep(1)
        start_seconds = time.process_time()
        time.sleep(1)
        idle_cores = time.process_time() - start_seconds
        thread_count = threading.active_count()
        start_seconds = time.process_time()
        with ThreadPoolExecutor(producer_count) as pool:
            latencies = [value for values in pool.map(send_requests, producers) for value in values]
        cpu_seconds = time.process_time() - start_seconds
    print(
        f"python, {producer_count} producers: {len(latencies) / DURATION_SECONDS:.0f} requests/s,"
        f" median {1e3 * statistics.median(latencies):.1f} ms,"
        f" {1e6 * cpu_seconds / len(latencies):.0f} microseconds each,"
        f" {thread_count} threads, {idle_cores:.3f} cores when idle"
    )


if __name__ == "__main__":
    for count in (1, 16, 100):
        measure_producers(ClientConfig.read_file(sys.argv[1]), count)
