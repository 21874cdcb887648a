"""Records the clients' history on a local cluster under faults. See README.md."""

import argparse
import json
import random
import shutil
import signal
import time
from functools import partial
from pathlib import Path

import yaml
from ecstream import AdminClient, ClientConfig

import clients
import workload
from cluster import COMMAND, Cluster, run_command
from faults import inject_fault
from load import Load

DEFAULT_FAULTS = (
    "stall:sources,cut:source/controllers,cut:source/sinks,kill:trainers,cut:trainer/all,"
    "revert:source+processor,stall:all,cut:zone,wipe:zone,backup,wipe:sink+all,"
    "resize:sources=4+sinks=6,revert:trainer+controller,resize:remove=source-0+remove=sink-0+remove=sink-1"
)
FIRST_INSTANCE_AFTER_RESTORE = 30_000


def read_subscription(cluster: Cluster, name: str, path: Path) -> None:
    options = ["--subscription", name, "--until-end", "--output", path]
    run_command("consume", "--config", cluster.config, *options)


def record_early_batches(cluster: Cluster, directory: Path) -> None:
    for node in cluster.select_nodes("role", "source"):
        counts = [
            cluster.read_metric(node, "holder_early_batches_total", f'outcome="{outcome}"')
            for outcome in ("used", "repeated")
        ]
        process_id = cluster.processes[node["id"]].pid
        clients.append_record(directory / "early-batches.csv", process_id, *counts)


def run_phase(
    cluster: Cluster, name: str, faults: str, first_instance: int, options: argparse.Namespace
) -> None:
    directory = options.directory / name
    generator = random.Random(f"{options.seed}-{name}")
    load = Load(cluster, directory, first_instance, options)
    try:
        load.wait_for_progress()
        time.sleep(5)
        deadline = time.monotonic() + options.max_seconds
        for fault in faults.split(","):
            if time.monotonic() > deadline:
                print(time.strftime("%X"), "SKIPPED", fault, flush=True)
                continue
            record_early_batches(cluster, directory)
            if fault == "backup":
                take_backup(cluster, directory)
            else:
                inject_fault(cluster, fault, generator, load.wait_for_progress)
            load.wait_for_progress()
            cluster.wait_for_repair()
        record_early_batches(cluster, directory)
        load.finish_clients()
    finally:
        load.kill_clients()
    read_each_side(cluster, directory)


def read_each_side(cluster: Cluster, directory: Path) -> None:
    """Reads the retained results from the first sinks of the pairs, and from the second ones."""
    sinks = cluster.select_nodes("role", "sink")
    with AdminClient(ClientConfig.read_file(cluster.config, identity="admin")) as admin:
        for side in range(2):
            name = f"side-{side}"
            admin.create_subscription(name)
            read = partial(read_subscription, cluster, name, directory / f"read-{name}.csv")
            cluster.pause_nodes(sinks[1 - side :: 2], read)
            admin.delete_subscription(name)


def take_backup(cluster: Cluster, directory: Path) -> None:
    """Takes a backup while a sink of the training pair is paused."""
    trainer = cluster.find_training_pair()[0]
    print(time.strftime("%X"), "BACKUP without", trainer["id"], flush=True)
    clients.append_record(directory / "backup.csv", "start")
    arguments = ["cluster", "backup", cluster.directory, directory.parent / "backup"]
    cluster.pause_nodes([trainer], lambda: run_command(*arguments))
    clients.append_record(directory / "backup.csv", "end")


def restore_backup(cluster: Cluster, directory: Path) -> None:
    """Restores the backup with its cluster file, and records its results."""
    print(time.strftime("%X"), "RESTORE", flush=True)
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "data")
    cluster.config.unlink()
    run_command("cluster", "restore", directory / "backup", cluster.directory)
    cluster.adopt_nodes()
    read_subscription(cluster, "lagging", directory / "restored.csv")


def write_earlier_config(cluster: Cluster) -> None:
    """Writes the cluster file without the keys that release 0.4.0 refuses."""
    document = yaml.safe_load(cluster.config.read_text())
    document["job"] = workload.create_job(hash_bits=0)
    for node in document["nodes"]:
        del node["zone"]
    cluster.config.with_name("earlier.yaml").write_text(yaml.safe_dump(document))


def create_subscriptions(cluster: Cluster, command_count: int) -> None:
    with AdminClient(ClientConfig.read_file(cluster.config, identity="admin")) as admin:
        file_names = [f"file-{index}" for index in workload.FILE_PRODUCERS[:command_count]]
        for name in ["live", "lagging", *file_names]:
            admin.create_subscription(name)
        for reader in workload.list_readers():
            if not reader["shard"]:
                admin.create_subscription(reader["subscription"], **reader["options"])
        admin.delete_subscription("default")


def write_workload(directory: Path, hash_bits: int) -> None:
    for index in range(workload.JOB_COUNT):
        job = workload.create_job(hash_bits, index)
        (directory / f"job-{index}.json").write_text(json.dumps(job))
    pool_ids = workload.list_event_ids(workload.POOL_PRODUCER, 0, 0, workload.POOL_SIZE)
    workload.write_input(directory / "pool.csv", pool_ids, hash_bits > 0)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and record")
    parser.add_argument("--hash-bits", type=int, default=0, help="0 selects a dense job")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sources", type=int, default=3)
    parser.add_argument("--processors", type=int, default=6)
    parser.add_argument("--java-producers", type=int, default=200)
    parser.add_argument("--set", action="append", default=[], help="as for `cluster start`")
    parser.add_argument("--faults", default=DEFAULT_FAULTS, help="may include one `backup`")
    parser.add_argument("--faults-after-restore", default="stall:sources,wipe:zone")
    parser.add_argument("--max-seconds", type=int, default=3600, help="of each phase's faults")
    parser.add_argument("--earlier-release", type=Path, help="the bin/ecstream of that release")
    options = parser.parse_args()
    options.commands = [COMMAND, *filter(None, [options.earlier_release])]
    options.directory = options.directory.resolve()
    return options


def main() -> None:
    # SIGTERM then stops the clients and nodes too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    options.directory.mkdir(parents=True)
    write_workload(options.directory, options.hash_bits)
    cluster = Cluster(options.directory / "cluster")
    try:
        run_command(
            *("cluster", "start", cluster.directory, "--job", options.directory / "job-0.json"),
            *(
                "--tls",
                "--zones",
                3,
                "--code",
                "2+1",
                "--processors",
                options.processors,
                "--sinks",
                4,
            ),
            *("--sources", options.sources, *(f"--set={setting}" for setting in options.set)),
        )
        write_earlier_config(cluster)
        create_subscriptions(cluster, len(options.commands))
        cluster.adopt_nodes()
        run_phase(cluster, "original", options.faults, 0, options)
        if (options.directory / "backup").exists():
            restore_backup(cluster, options.directory)
            faults = options.faults_after_restore
            run_phase(cluster, "after-restore", faults, FIRST_INSTANCE_AFTER_RESTORE, options)
    finally:
        cluster.stop_nodes()
    print(time.strftime("%X"), "RECORDED", flush=True)


if __name__ == "__main__":
    main()
