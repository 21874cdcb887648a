"""Records the clients' history on a local cluster under faults. See README.md."""

import argparse
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml
from ecstream import ClientConfig, OffsetReleasedError, Subscriber

import clients
import workload
from cluster import Cluster
from faults import FaultInjector
from installation import COMMAND, run_command
from load import Load

FIRST_INSTANCE_AFTER_RESTORE = 30_000


def record_counters(cluster: Cluster, directory: Path) -> None:
    """Records which paths of the nodes the run has used."""
    counters = [("source", "holder_early_batches_total", label) for label in ("used", "repeated")]
    counters += [("sink", "sink_updates_total", plan) for plan in ("coded", "lookahead", "handoff")]
    for role, name, label in counters:
        for node in cluster.select_nodes("role", role):
            count = int(cluster.read_metric(node, name, f'"{label}"'))
            process_id = cluster.processes[node["id"]].pid
            clients.append_record(directory / "counters.csv", label, process_id, count)


def export_promoted_models(cluster: Cluster, directory: Path) -> None:
    def export_model(line: str) -> None:
        kind, version, batch, *_ = line.split(",")
        path = directory.parent / f"promoted-{batch}-{version}.json"
        if kind == "promotion" and not path.exists():
            options = ["--config", cluster.config, "--version", version, "--with-state"]
            path.write_text(run_command("model", "export", *options))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(export_model, (directory / "changes.csv").read_text().splitlines()))


def run_phase(
    cluster: Cluster, name: str, faults: str, first_instance: int, options: argparse.Namespace
) -> None:
    directory = options.directory / name
    generator = random.Random(f"{options.seed}-{name}")
    load = Load(cluster, directory, first_instance, options)
    try:
        load.wait_for_progress()
        load.wait_for_commands()
        load.wait_for_drain()
        time.sleep(5)
        injector = FaultInjector(cluster, load, generator)
        deadline = time.monotonic() + options.max_seconds
        for fault in faults.split(","):
            if time.monotonic() > deadline:
                print(time.strftime("%X"), "SKIPPED", fault, flush=True)
                continue
            record_counters(cluster, directory)
            injector.run_fault(fault)
            export_promoted_models(cluster, directory)
        record_counters(cluster, directory)
        load.finish_clients()
    finally:
        load.kill_clients()
    export_promoted_models(cluster, directory)
    read_each_side(cluster, directory)
    read_released_offset(cluster)


def read_each_side(cluster: Cluster, directory: Path) -> None:
    """Reads the retained results from the first sinks of the pairs, and from the second ones."""
    sinks = cluster.select_nodes("role", "sink")
    with cluster.open_admin() as admin:
        for side in range(2):
            name = f"side-{side}"
            admin.create_subscription(name)
            with cluster.pause_nodes(sinks[1 - side :: 2]):
                cluster.read_subscription(name, directory / f"read-{name}.csv")
            admin.delete_subscription(name)


def read_released_offset(cluster: Cluster) -> None:
    """P2: raises unless offset 0, which every subscription has consumed, is an explicit error."""
    try:
        with Subscriber(ClientConfig.read_file(cluster.config), "live", 0, seek=True) as subscriber:
            results = subscriber.poll(10)
    except OffsetReleasedError:
        return
    raise RuntimeError(f"the read of the released offset 0 has returned {results!r:.200}")


def restore_backup(cluster: Cluster, directory: Path) -> None:
    """Restores the backup with its cluster file, cuts the power, and records its results."""
    print(time.strftime("%X"), "RESTORE", flush=True)
    cluster.stop_nodes()
    for disk in cluster.disks.values():
        disk.erase_files()
    cluster.config.unlink()
    run_command("cluster", "restore", directory / "backup", cluster.directory)
    cluster.cut_power(cluster.nodes, random.Random(0))
    cluster.adopt_nodes()
    cluster.read_subscription("lagging", directory / "restored.csv")


def write_earlier_config(cluster: Cluster) -> None:
    """Writes the cluster file without the keys that release 0.4.0 refuses."""
    document = yaml.safe_load(cluster.config.read_text())
    document["job"] = workload.create_job(hash_bits=0)
    for node in document["nodes"]:
        del node["zone"]
    cluster.config.with_name("earlier.yaml").write_text(yaml.safe_dump(document))


def create_subscriptions(cluster: Cluster, command_count: int) -> None:
    with cluster.open_admin() as admin:
        file_names = [f"file-{index}" for index in workload.FILE_PRODUCERS[:command_count]]
        for name in ["live", "lagging", "timed", *file_names]:
            admin.create_subscription(name)
        for reader in workload.list_readers():
            if not reader["shard"]:
                admin.create_subscription(reader["subscription"], **reader["options"])
        admin.delete_subscription("default")


def write_workload(directory: Path, hash_bits: int, has_challengers: bool) -> None:
    for index in range(workload.JOB_COUNT):
        job = workload.create_job(hash_bits, index, has_challengers)
        (directory / f"job-{index}.json").write_text(json.dumps(job))
    pool_ids = workload.list_event_ids(workload.POOL_PRODUCER, 0, 0, workload.POOL_SIZE)
    workload.write_input(directory / "pool.csv", pool_ids, hash_bits > 0)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and record")
    parser.add_argument("--hash-bits", type=int, default=0, help="0 selects a dense job")
    parser.add_argument("--challengers", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sources", type=int, default=3)
    parser.add_argument("--sinks", type=int, default=4)
    parser.add_argument("--processors", type=int, default=6)
    parser.add_argument("--code", default="2+1")
    parser.add_argument("--rate", type=int, default=10_000, help="of the steady producers")
    parser.add_argument("--java-producers", type=int, default=200)
    parser.add_argument("--set", action="append", default=[], help="as for `cluster start`")
    parser.add_argument("--faults", required=True, help="may include one `backup`")
    parser.add_argument("--faults-after-restore", default="power:all,wipe:zone")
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
    write_workload(options.directory, options.hash_bits, options.challengers)
    cluster = Cluster(options.directory / "cluster")
    try:
        run_command(
            *("cluster", "start", cluster.directory, "--job", options.directory / "job-0.json"),
            *("--tls", "--zones", 3, "--code", options.code, "--processors", options.processors),
            *("--sinks", options.sinks),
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
        for disk in cluster.disks.values():
            disk.close()
    print(time.strftime("%X"), "RECORDED", flush=True)


if __name__ == "__main__":
    main()
