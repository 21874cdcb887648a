"""Records the clients' history on a local cluster under faults. See README.md."""

import argparse
import json
import multiprocessing
import random
import shutil
import subprocess
import time
from functools import partial
from pathlib import Path

import yaml
from ecstream import ClientConfig, Producer

import clients
import workload
from cluster import COMMAND, TIMEOUT_SECONDS, Cluster, Node, run_command, wait_until

# ACTION:TARGET. "+" joins targets. The disks of the first target are those that "wipe" deletes.
DEFAULT_FAULTS = (
    "pause:trainers,kill:trainers,wipe:source+processor,wipe:trainer+controller,pause:zone,"
    "wipe:zone,pause:processors,wipe:controller+source,wipe:sink+all,pause:source+sink"
)
FILE_EVENT_COUNT = 60_000
FILE_RATE = 150


class Load:
    """The client processes of one phase, which write to `directory`."""

    def __init__(self, cluster: Cluster, directory: Path, options: argparse.Namespace) -> None:
        directory.mkdir()
        self.directory = directory
        self.options = options
        self.config = cluster.config
        context = multiprocessing.get_context("spawn")
        self.stop_event = context.Event()
        self.processes = [
            context.Process(
                target=clients.run_producer,
                args=(self.config, directory, index, options.hashed, self.stop_event),
                daemon=True,
            )
            for index in range(len(clients.PRODUCER_PROFILES))
        ] + [
            context.Process(
                target=clients.run_subscriber,
                args=(self.config, directory, is_lagging, self.stop_event),
                daemon=True,
            )
            for is_lagging in (False, True)
        ]
        for process in self.processes:
            process.start()
        self.file_producers: dict[int, subprocess.Popen[bytes]] = {}
        self.consumers: list[subprocess.Popen[bytes]] = []
        self.start_commands()

    def start_commands(self) -> None:
        # Release 0.4.0 can neither send hashed columns nor read the cursors of a later `produce`.
        produce_command = COMMAND if self.options.hashed else self.options.commands[-1]
        for index, command in enumerate(self.options.commands, len(clients.PRODUCER_PROFILES)):
            path = self.directory.parent / f"input-{index}.csv"
            event_ids = workload.list_event_ids(index, 0, FILE_EVENT_COUNT)
            workload.write_input(path, event_ids, self.options.hashed)
            arguments = [*self.list_arguments(produce_command, "produce"), path]
            self.file_producers[index] = subprocess.Popen([*arguments, f"--rate={FILE_RATE}"])
            arguments = [*self.list_arguments(command, "consume"), f"--subscription=file-{index}"]
            output_path = self.directory / f"read-file-{index}.csv"
            self.consumers.append(subprocess.Popen([*arguments, "--output", output_path]))

    def list_arguments(self, command: Path, subcommand: str) -> list[str | Path]:
        config = self.config if command == COMMAND else self.config.with_name("earlier.yaml")
        return [command, subcommand, "--config", config]

    def finish_clients(self) -> None:
        """Completes the files, and stops the other clients. Any failed client is an error."""
        self.stop_event.set()
        for index, producer in self.file_producers.items():
            if producer.poll() is None:
                producer.kill()
                producer.wait()
            elif producer.returncode:
                raise RuntimeError(f"{producer.args!r} has exited with {producer.returncode}")
            arguments = list(producer.args)  # type: ignore[arg-type]
            subprocess.run(arguments[:-1], check=True, timeout=TIMEOUT_SECONDS)
            path = self.directory / f"file-{index}.jsonl"
            clients.append_record(path, end=FILE_EVENT_COUNT)
        for process in self.processes:
            process.join(TIMEOUT_SECONDS)
            if process.exitcode != 0:
                raise RuntimeError(f"{process.name} has the exit code {process.exitcode}")
        for consumer in self.consumers:
            if consumer.poll() is not None:
                raise RuntimeError(f"{consumer.args!r} has exited with {consumer.returncode}")
            consumer.kill()
            consumer.wait()
            arguments = [*consumer.args, "--until-end"]  # type: ignore[misc]
            subprocess.run(arguments, check=True, timeout=TIMEOUT_SECONDS)

    def kill_clients(self) -> None:
        for process in [*self.processes, *self.file_producers.values(), *self.consumers]:
            process.kill()

    def wait_for_progress(self) -> None:
        """Waits for the acknowledgement of a new request, and then for more results."""
        path = self.directory / "producer-2.jsonl"
        wait_until("producer", path.exists)
        ack_count = path.read_text().count("ack")
        wait_until("acknowledgement", lambda: path.read_text().count("ack") > ack_count + 1)
        results = self.directory / "read-live.csv"
        wait_until("result", results.exists)
        byte_count = results.stat().st_size
        wait_until("result", lambda: results.stat().st_size > byte_count)


def select_target(cluster: Cluster, target: str, generator: random.Random) -> list[Node]:
    match target:
        case "all":
            return cluster.nodes
        case "zone":
            return cluster.select_nodes("zone", generator.choice(cluster.nodes)["zone"])
        case "trainers":
            return cluster.find_training_pair()
        case "trainer":
            return [generator.choice(cluster.find_training_pair())]
        case "processors" | "sources" | "sinks" | "controllers":
            return cluster.select_nodes("role", target[:-1])
    return [generator.choice(cluster.select_nodes("role", target))]


def inject_fault(cluster: Cluster, load: Load, fault: str, generator: random.Random) -> None:
    action, targets = fault.split(":")
    groups = [select_target(cluster, target, generator) for target in targets.split("+")]
    nodes = list({node["id"]: node for group in groups for node in group}.values())
    print(time.strftime("%X"), "FAULT", fault, *(node["id"] for node in nodes), flush=True)
    # These faults must not stop the cluster: P8 and P10.
    is_tolerated = targets in ("zone", "source+processor", "trainer+controller", "sink", "source")

    def wait_during_fault() -> None:
        time.sleep(generator.uniform(1, 4))
        if is_tolerated:
            load.wait_for_progress()

    if action == "pause":
        cluster.pause_nodes(nodes, wait_during_fault)
    else:
        cluster.kill_nodes(nodes)
        if action == "wipe":
            cluster.wipe_nodes(groups[0])
        wait_during_fault()
        cluster.start_nodes()
    load.wait_for_progress()
    cluster.wait_for_repair()


def read_subscription(cluster: Cluster, name: str, path: Path) -> None:
    options = ["--subscription", name, "--until-end", "--output", path]
    run_command("consume", "--config", cluster.config, *options)


def run_phase(cluster: Cluster, name: str, faults: str, options: argparse.Namespace) -> None:
    directory = options.directory / name
    generator = random.Random(f"{options.seed}-{name}")
    load = Load(cluster, directory, options)
    try:
        load.wait_for_progress()
        for fault in faults.split(","):
            if fault == "backup":
                take_backup(cluster, directory)
            else:
                inject_fault(cluster, load, fault, generator)
        load.finish_clients()
    finally:
        load.kill_clients()
    read_each_side(cluster, directory)


def read_each_side(cluster: Cluster, directory: Path) -> None:
    """Reads the retained results from the first sinks of the pairs, and from the second ones."""
    sinks = cluster.select_nodes("role", "sink")
    for side in range(2):
        name = f"side-{side}"
        run_command("subscription", "create", "--config", cluster.config, name)
        read = partial(read_subscription, cluster, name, directory / f"read-{name}.csv")
        cluster.pause_nodes(sinks[1 - side :: 2], read)
        run_command("subscription", "delete", "--config", cluster.config, name)


def take_backup(cluster: Cluster, directory: Path) -> None:
    """Takes a backup while a sink of the training pair is paused."""
    trainer = cluster.find_training_pair()[0]
    print(time.strftime("%X"), "BACKUP without", trainer["id"], flush=True)
    clients.append_record(directory / "backup.jsonl", time=time.monotonic())
    arguments = ["cluster", "backup", cluster.directory, directory.parent / "backup"]
    cluster.pause_nodes([trainer], lambda: run_command(*arguments))


def restore_backup(cluster: Cluster, directory: Path) -> None:
    """Restores the backup, and records its results and producer sequences."""
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "data")
    run_command("cluster", "restore", directory / "backup", cluster.directory)
    cluster.start_nodes()
    read_subscription(cluster, "lagging", directory / "restored.csv")
    for index in range(len(clients.PRODUCER_PROFILES)):
        with Producer(ClientConfig.read_file(cluster.config), f"producer-{index}") as producer:
            clients.append_record(directory / "restored.jsonl", end=producer.committed_sequence)


def write_earlier_config(cluster: Cluster) -> None:
    """Writes the cluster file without the keys that release 0.4.0 refuses."""
    document = yaml.safe_load(cluster.config.read_text())
    document["job"] = workload.create_job(is_hashed=False)
    for node in document["nodes"]:
        del node["zone"]
    cluster.config.with_name("earlier.yaml").write_text(yaml.safe_dump(document))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and record")
    parser.add_argument("--hashed", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sources", type=int, default=3)
    parser.add_argument("--plan", default="auto")
    parser.add_argument("--faults", default=DEFAULT_FAULTS, help="may include one `backup`")
    parser.add_argument("--faults-after-restore", default="kill:trainers,wipe:zone")
    parser.add_argument("--earlier-release", type=Path, help="the bin/ecstream of that release")
    options = parser.parse_args()
    options.commands = [COMMAND, *filter(None, [options.earlier_release])]
    options.directory = options.directory.resolve()
    options.directory.mkdir(parents=True)
    job_path = options.directory / "job.json"
    job_path.write_text(json.dumps(workload.create_job(options.hashed)))
    cluster = Cluster(options.directory / "cluster")
    try:
        cluster.start_nodes(
            *("--job", job_path, "--tls", "--zones", 3, "--code", "2+1", "--processors", 3),
            *("--sources", options.sources, "--sinks", 4, "--set", f"plan={options.plan}"),
        )
        write_earlier_config(cluster)
        for name in ["live", "lagging", *(f"file-{4 + i}" for i in range(len(options.commands)))]:
            run_command("subscription", "create", "--config", cluster.config, name)
        run_command("subscription", "delete", "--config", cluster.config, "default")
        run_phase(cluster, "original", options.faults, options)
        if "backup" in options.faults:
            restore_backup(cluster, options.directory)
            run_phase(cluster, "after-restore", options.faults_after_restore, options)
    finally:
        cluster.stop_nodes()
    print(time.strftime("%X"), "RECORDED", flush=True)


if __name__ == "__main__":
    main()
