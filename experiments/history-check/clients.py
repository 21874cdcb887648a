"""Client processes that record what they send and receive. Times are CLOCK_MONOTONIC."""

import json
import random
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from ecstream import ClientConfig, Producer, Results, Subscriber, UnknownOutcomeError

import workload

# Per producer: the largest event count of a send, the mean interval in s, and the timeout in s.
PRODUCER_PROFILES = [(300, 0.3, 600.0), (5000, 3.0, 600.0), (60, 0.05, 600.0), (200, 0.2, 0.4)]


def append_record(path: Path, **fields: object) -> None:
    with path.open("a") as file:
        file.write(json.dumps(fields) + "\n")


def append_results(path: Path, results: Results) -> None:
    frame = results.to_frame().rename(columns={"prediction": "probability"})
    frame.to_csv(path, mode="a", header=not path.exists(), index=False)


def run_producer(config: Path, directory: Path, index: int, is_hashed: bool, stop: Event) -> None:
    """Sends until `stop`, and opens the producer id again after each unknown outcome."""
    max_event_count, interval_seconds, timeout_seconds = PRODUCER_PROFILES[index]
    path = directory / f"producer-{index}.jsonl"
    generator = random.Random(index)
    while True:
        try:
            with Producer(ClientConfig.read_file(config), f"producer-{index}") as producer:
                append_record(path, kind="open", end=producer.committed_sequence)
                while not stop.wait(generator.uniform(0, 2 * interval_seconds)):
                    start = producer.committed_sequence
                    end = start + generator.randint(1, max_event_count)
                    event_ids = workload.list_event_ids(index, start, end)
                    events = workload.create_events(event_ids, is_hashed)
                    append_record(path, kind="send", start=start, end=end, time=time.monotonic())
                    producer.send(events, timeout_seconds=timeout_seconds)
                    append_record(path, kind="ack", start=start, end=end, time=time.monotonic())
                return
        except UnknownOutcomeError:
            continue


def run_subscriber(config: Path, directory: Path, is_lagging: bool, stop: Event) -> None:
    """Reads until `stop`, and opens the subscription again every few seconds.

    The live subscriber continues with its token. The lagging one commits half of what it has read,
    and reads the rest again.
    """
    name = "lagging" if is_lagging else "live"
    offset, token = None, ""
    while not stop.wait(15 if is_lagging else 0):
        try:
            with Subscriber(ClientConfig.read_file(config), name, offset, token) as subscriber:
                first_offset = subscriber.next_offset
                deadline = time.monotonic() + (2 if is_lagging else 10)
                while time.monotonic() < deadline:
                    if results := subscriber.poll(0.3, min_count=5000):
                        append_results(directory / f"read-{name}.csv", results)
                        if not is_lagging:
                            offset, token = subscriber.next_offset, subscriber.history_token
                            subscriber.commit(offset)
                if is_lagging:
                    subscriber.commit((first_offset + subscriber.next_offset) // 2)
        except UnknownOutcomeError:
            continue
