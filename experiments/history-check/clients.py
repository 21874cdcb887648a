"""Python clients that record what they send and receive. README.md describes the files."""

import dataclasses
import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from ecstream import (
    ClientConfig,
    Producer,
    Results,
    Subscriber,
    SubscriberFencedError,
    UnknownOutcomeError,
)

import workload
from installation import TIMEOUT_SECONDS

# Per producer: the largest event count of a send, the mean interval in s, and the timeout in s.
BULK_PROFILES = {0: (300, 0.3, 600), 1: (5000, 3, 600), 2: (120, 0.1, 600), 3: (200, 0.2, 0.4)}
SMALL_PROFILES = {index: (4, 1, 0.3 if index % 4 == 0 else 600) for index in range(10, 18)}
REPEATED_COUNT = 10_000
FILE_LOCK = threading.Lock()


@dataclasses.dataclass
class Context:
    """What the client processes of one phase share."""

    config: Path
    directory: Path
    is_hashed: bool
    first_instance: int
    stop_event: Event
    # 0 until the producers have stopped. The readers finish there.
    end_offset: "Synchronized[int]"

    def is_at_end(self, subscriber: Subscriber) -> bool:
        return 0 < self.end_offset.value <= subscriber.next_offset


def append_text(path: Path, text: str) -> None:
    with FILE_LOCK, path.open("a") as file:
        file.write(text)


def append_record(path: Path, *fields: object) -> None:
    """Appends `fields` and the time of CLOCK_MONOTONIC."""
    append_text(path, ",".join(map(str, [*fields, time.monotonic_ns()])) + "\n")


def append_results(path: Path, results: Results, **columns: int) -> None:
    append_text(path, results.to_frame().assign(**columns).to_csv(header=False, index=False))


def run_threads(functions: list[Callable[[], None]], failure_path: Path) -> None:
    """Runs `functions` together, and writes the first exception to `failure_path` at once."""
    with ThreadPoolExecutor(len(functions)) as executor:
        for future in wait(map(executor.submit, functions), return_when=FIRST_EXCEPTION).done:
            if error := future.exception():
                append_text(failure_path, f"{error!r}\n")
                raise error


def run_producer(context: Context, index: int) -> None:
    """Sends until stopped, and opens the producer id again after each unknown outcome."""
    max_event_count, interval_seconds, timeout_seconds = (BULK_PROFILES | SMALL_PROFILES)[index]
    generator = random.Random(index)
    for instance in itertools.count(context.first_instance):
        record = partial(append_record, context.directory / f"sends-{index}.csv", index, instance)
        try:
            with Producer(ClientConfig.read_file(context.config), f"producer-{index}") as producer:
                record("open", producer.committed_sequence, producer.committed_sequence)
                while not context.stop_event.wait(generator.uniform(0, 2 * interval_seconds)):
                    start = producer.committed_sequence
                    end = start + generator.randint(1, max_event_count)
                    event_ids = workload.list_event_ids(index, instance, start, end)
                    events = workload.create_events(event_ids, context.is_hashed)
                    record("send", start, end)
                    producer.send(events, timeout_seconds=timeout_seconds)
                    record("ack", start, end)
                return
        except UnknownOutcomeError:
            continue


def run_small_producers(context: Context) -> None:
    functions: list[Callable[[], None]] = [
        partial(run_producer, context, i) for i in SMALL_PROFILES
    ]
    run_threads(functions, context.directory / "failure.txt")


def run_subscriber(context: Context, is_lagging: bool) -> None:
    """Reads until stopped, and opens the subscription again every few seconds.

    The live subscriber continues with its token. The lagging one commits only a part of what it has
    read, and reads the rest again.
    """
    name = "lagging" if is_lagging else "live"
    offset, token = None, ""
    while not context.stop_event.wait(4 if is_lagging else 0):
        try:
            config = ClientConfig.read_file(context.config)
            with Subscriber(config, name, offset, token) as subscriber:
                first_offset = subscriber.next_offset
                deadline = time.monotonic() + (2 if is_lagging else 10)
                while time.monotonic() < deadline:
                    if results := subscriber.poll(0.3, min_count=200_000):
                        append_results(context.directory / f"python-{name}.csv", results)
                        if len(results) > REPEATED_COUNT:
                            deadline += 1
                        if not is_lagging:
                            offset, token = subscriber.next_offset, subscriber.history_token
                            subscriber.commit(offset)
                if is_lagging:
                    count = min(REPEATED_COUNT, (subscriber.next_offset - first_offset + 1) // 2)
                    subscriber.commit(subscriber.next_offset - count)
        except UnknownOutcomeError:
            continue


class ReaderInstance:
    """One opening of a filtered subscription or a shard."""

    def __init__(
        self, context: Context, index: int, instance: int, previous: "ReaderInstance | None"
    ) -> None:
        """Continues at the next offset of `previous`, or else at the committed position."""
        reader: dict[str, Any] = workload.list_readers()[index]
        config = ClientConfig.read_file(context.config)
        offset = previous.subscriber.next_offset if previous else None
        self.subscriber: Subscriber = Subscriber(
            dataclasses.replace(config, timeout_seconds=TIMEOUT_SECONDS),
            reader["subscription"],
            offset,
            previous.subscriber.history_token if previous else "",
            shard_index=reader["shard"],
        )
        self.write_rows = partial(
            append_results, context.directory / "rows-python.csv", reader=index, instance=instance
        )
        self.record = partial(
            append_record, context.directory / "positions-python.csv", index, instance
        )
        if previous:
            self.record("resume", offset)
        self.record("open", self.subscriber.next_offset)

    def poll_results(self) -> None:
        if results := self.subscriber.poll(1, min_count=200_000):
            self.write_rows(results)

    def commit_position(self) -> None:
        self.record("commit", self.subscriber.next_offset)
        self.subscriber.commit(self.subscriber.next_offset)
        self.record("committed", self.subscriber.next_offset)

    def await_fencing(self) -> None:
        try:
            self.commit_position()
        except SubscriberFencedError:
            self.record("fenced", self.subscriber.next_offset)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        try:
            while time.monotonic() < deadline:
                self.poll_results()
        except SubscriberFencedError:
            return
        raise TimeoutError(f"a replaced reader has polled for {TIMEOUT_SECONDS} s")

    def close(self) -> None:
        self.record("close", self.subscriber.next_offset)
        self.subscriber.close()


def run_reader(context: Context, index: int, is_shard: bool) -> None:
    """Replaces the reader every few seconds, while it has results that it has not committed."""
    generator = random.Random(index)
    current = ReaderInstance(context, index, 0, None)
    for instance in itertools.count(1):
        for _ in range(generator.randint(0, 15)):
            if context.is_at_end(current.subscriber):
                break
            current.poll_results()
            current.commit_position()
        current.poll_results()
        if context.is_at_end(current.subscriber):
            break
        resumed = generator.choice([current, None])
        successor = ReaderInstance(context, index, instance, resumed)
        if is_shard:
            current.await_fencing()
        current.close()
        current = successor
    current.close()


def run_readers(context: Context) -> None:
    functions: list[Callable[[], None]] = [
        partial(run_reader, context, index, reader["shard"] is not None)
        for index, reader in enumerate(workload.list_readers())
        if reader["client"] == "python"
    ]
    run_threads(functions, context.directory / "failure.txt")
