"""The client processes of one phase."""

import argparse
import multiprocessing
import os
import subprocess
import time
from pathlib import Path
from typing import cast

from ecstream import ClientConfig

import clients
import workload
from cluster import Cluster, wait_until
from installation import COMMAND, ROOT, TIMEOUT_SECONDS

FILE_EVENT_COUNT = 60_000
FILE_RATE = 150


def restart_command(command: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
    command.kill()
    command.wait()
    return subprocess.Popen(command.args)


def read_last_offset(path: Path) -> int:
    """Returns the first field of the last complete line."""
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - 1000))
        return int(file.read().rsplit(b"\n", 2)[1].split(b",")[0])


class Load:
    def __init__(
        self, cluster: Cluster, directory: Path, first_instance: int, options: argparse.Namespace
    ) -> None:
        directory.mkdir()
        self.directory = directory
        self.options = options
        self.cluster = cluster
        self.config = cluster.config
        spawner = multiprocessing.get_context("spawn")
        self.context = context = clients.Context(
            self.config,
            directory,
            options.hash_bits > 0,
            first_instance,
            spawner.Event(),
            spawner.Value("q", 0),
        )
        self.readers = spawner.Process(target=clients.run_readers, args=(context,))
        self.processes = [
            spawner.Process(target=clients.run_small_producers, args=(context,)),
            *(
                spawner.Process(target=clients.run_producer, args=(context, index))
                for index in clients.BULK_PROFILES
            ),
            *(
                spawner.Process(target=clients.run_subscriber, args=(context, is_lagging))
                for is_lagging in (False, True)
            ),
        ]
        for process in [self.readers, *self.processes]:
            process.start()
        self.java = self.start_java("JavaClients", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")
        self.timed_java = self.start_java("TimedClients", "-XX:+UseZGC")
        self.file_producers: dict[int, subprocess.Popen[bytes]] = {}
        self.consumers: list[subprocess.Popen[bytes]] = []
        self.initial_epochs = self.sum_file_epochs()
        self.start_commands()

    def start_java(self, main_class: str, *options: str) -> subprocess.Popen[bytes]:
        config = ClientConfig.read_file(self.config)
        readers = [
            f"{index}:{reader['subscription']}:{-1 if reader['shard'] is None else reader['shard']}"
            for index, reader in enumerate(workload.list_readers())
            if reader["client"] == "java"
        ]
        properties = {
            "sources": ",".join(config.source_addresses),
            "sinks": ",".join(config.sink_addresses),
            "clusterId": config.cluster_id,
            "directory": self.directory,
            "firstInstance": self.context.first_instance,
            "producerCount": self.options.java_producers,
            "rate": self.options.rate,
            "jobCount": workload.JOB_COUNT,
            "readers": ",".join(readers),
        }
        return subprocess.Popen(
            [
                Path(os.environ["JAVA_HOME"]) / "bin" / "java",
                *("-Xmx768m", *options),
                *("-XX:ActiveProcessorCount=4", "--enable-native-access=ALL-UNNAMED"),
                "--sun-misc-unsafe-memory-access=allow",
                *("--class-path", f"{ROOT}/classes:{ROOT}/lib/*"),
                *(f"-D{name}={value}" for name, value in properties.items()),
                main_class,
            ],
            stdin=subprocess.PIPE,
            bufsize=0,
        )

    def start_commands(self) -> None:
        # Release 0.4.0 can neither send hashed columns nor read the cursors of a later `produce`.
        produce_command = COMMAND if self.context.is_hashed else self.options.commands[-1]
        for index, command in zip(workload.FILE_PRODUCERS, self.options.commands, strict=False):
            path = self.directory.parent / f"input-{index}.csv"
            event_ids = workload.list_event_ids(index, 0, 0, FILE_EVENT_COUNT)
            workload.write_input(path, event_ids, self.context.is_hashed)
            self.record_file_send(index, "open", 0)
            arguments = [*self.list_arguments(produce_command, "produce"), path]
            self.file_producers[index] = subprocess.Popen([*arguments, f"--rate={FILE_RATE}"])
            arguments = [*self.list_arguments(command, "consume"), f"--subscription=file-{index}"]
            output_path = self.directory / f"read-file-{index}.csv"
            self.consumers.append(subprocess.Popen([*arguments, "--output", output_path]))

    def restart_commands(self) -> None:
        """Kills each `produce` and `consume`, and runs it again."""
        self.consumers = list(map(restart_command, self.consumers))
        self.file_producers = {i: restart_command(p) for i, p in self.file_producers.items()}

    def set_mode(self, mode: str) -> None:
        """Sends a line to TimedClients.java."""
        assert self.timed_java.stdin
        self.timed_java.stdin.write(f"{mode}\n".encode())

    def list_commands(self) -> list[subprocess.Popen[bytes]]:
        return [self.java, self.timed_java, *self.consumers, *self.file_producers.values()]

    def record_file_send(self, index: int, kind: str, end: int) -> None:
        clients.append_record(self.directory / f"sends-{index}.csv", index, 0, kind, 0, end)

    def list_arguments(self, command: Path, subcommand: str) -> list[str | Path]:
        config = self.config if command == COMMAND else self.config.with_name("earlier.yaml")
        return [command, subcommand, "--config", config]

    def check_clients(self) -> None:
        """Raises if any client has failed."""
        for command in self.list_commands():
            if command.poll():
                raise RuntimeError(f"{command.args!r:.200} has exited with {command.returncode}")
        for process in [self.readers, *self.processes]:
            if process.exitcode:
                raise RuntimeError(f"{process.name} has exited with {process.exitcode}")
        if (path := self.directory / "failure.txt").exists():
            raise RuntimeError(f"a Python client has failed: {path.read_text()}")

    def finish_clients(self) -> None:
        """Completes the files, stops the producers, and lets the readers reach the end."""
        assert self.java.stdin
        self.check_clients()
        self.context.stop_event.set()
        self.java.stdin.write(b"stop\n")
        self.set_mode("stop")
        for index, producer in list(self.file_producers.items()):
            del self.file_producers[index]
            producer.kill()
            producer.wait()
            arguments = cast(list[str], producer.args)
            subprocess.run(arguments[:-1], check=True, timeout=TIMEOUT_SECONDS)
            self.record_file_send(index, "ack", FILE_EVENT_COUNT)
        wait_until("exit of the producers", self.have_producers_stopped)
        while self.consumers:
            consumer = self.consumers.pop()
            consumer.kill()
            consumer.wait()
            arguments = [*cast(list[str], consumer.args), "--until-end"]
            subprocess.run(arguments, check=True, timeout=TIMEOUT_SECONDS)
        self.context.end_offset.value = read_last_offset(self.directory / "read-file-4.csv") + 1
        self.java.stdin.write(b"%d\n" % self.context.end_offset.value)
        self.java.wait(TIMEOUT_SECONDS)
        wait_until("exit of the Python readers", lambda: not self.readers.is_alive())
        self.check_clients()

    def have_producers_stopped(self) -> bool:
        self.check_clients()
        is_python_running = any(process.is_alive() for process in self.processes)
        has_java_stopped = (self.directory / "java-stopped").exists()
        return not is_python_running and has_java_stopped and self.timed_java.poll() is not None

    def kill_clients(self) -> None:
        for process in [self.readers, *self.processes]:
            process.kill()
        for command in self.list_commands():
            command.kill()

    def sum_file_epochs(self) -> int:
        """Returns a number that grows whenever a `produce` opens its id."""
        with self.cluster.open_admin() as admin:
            return sum(1 + producer.epoch for producer in admin.list_producers("csv-"))

    def wait_for_commands(self) -> None:
        """A `produce` that is still starting exits if the cluster is down for 30 s."""
        wait_until(
            "opening by `produce`",
            lambda: (
                self.sum_file_epochs() > self.initial_epochs
                or all(producer.poll() is not None for producer in self.file_producers.values())
            ),
        )

    def wait_for_progress(self) -> None:
        """Waits for the acknowledgement of a new request, and then for more results."""
        # An acknowledgement, a send and its acknowledgement take at most this many bytes.
        self.wait_for_growth(self.directory / "sends-2.csv", 150)
        self.wait_for_growth(self.directory / "python-live.csv", 1)
        self.wait_for_growth(self.directory / "rows-java.csv", 1)

    def wait_for_drain(self) -> None:
        """P9: waits until the timed subscriber has what was committed at most 1 s earlier."""

        def is_drained() -> bool:
            self.check_clients()
            end_offset = max(s.position + s.lag for s in admin.list_subscriptions())
            deadline = time.monotonic() + 1
            while read_last_offset(self.directory / "deliveries.csv") < end_offset:
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.05)
            return True

        self.wait_for_growth(self.directory / "deliveries.csv", 100)
        with self.cluster.open_admin() as admin:
            wait_until("drain of the backlog", is_drained)

    def wait_for_growth(self, path: Path, byte_count: int) -> None:
        def measure_size() -> int:
            self.check_clients()
            return path.stat().st_size if path.exists() else 0

        expected_size = measure_size() + byte_count
        wait_until(f"growth of {path.name}", lambda: measure_size() >= expected_size)
