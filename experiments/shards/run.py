"""The steps of experiments/shards/run, which starts the broker. Argument: the work directory."""

import json
import os
import re
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd

DIRECTORY = Path(sys.argv[1])
CLUSTER = DIRECTORY / "cluster"
CONFIG_FILE = CLUSTER / "cluster.yaml"
CONFIG = f"--config={CONFIG_FILE}"
ECSTREAM = "bin/ecstream"
PREVIOUS_ECSTREAM = os.environ.get("PREVIOUS_CHECKOUT", ".") + "/bin/ecstream"
RATE = int(os.environ.get("RATE", "20000"))
EVENT_COUNT = RATE * int(os.environ.get("DURATION", "120"))
COUNT = f"--count={EVENT_COUNT}"
STREAM_COUNT = 10_000
WINDOW_SECONDS = 10
COLUMNS = ["offset", "stream", "event_id", "probability"]

processes: dict[str, subprocess.Popen[bytes]] = {}


def run_command(*arguments: object) -> str:
    command = [ECSTREAM, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_process(name: str, *arguments: object) -> None:
    with (DIRECTORY / f"{name}.log").open("ab") as log:
        processes[name] = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)


def kill_process(name: str) -> None:
    process = processes.pop(name)
    assert process.poll() is None, f"{name} exited with {process.returncode} before its kill"
    process.kill()
    process.wait()


def start_reader(index: int) -> None:
    name = f"shard-{index}"
    if index == 3:
        script = Path(__file__).with_name("read_shard.py")
        start_process(name, sys.executable, script, CONFIG_FILE, 3, EVENT_COUNT, DIRECTORY / name)
        return
    output = ["--output-directory", "--output", "--output"][index]
    rotation = ["--rotate-interval=5s"] if index == 0 else []
    options = ["--subscription=shared", f"--shard={index}", output, DIRECTORY / name, *rotation]
    start_process(name, ECSTREAM, "consume", CONFIG, COUNT, *options)


def start_export(name: str, launcher: str = ECSTREAM) -> None:
    broker = "--bootstrap-server=" + os.environ["BROKER"]
    start_process(name, launcher, "kafka", "export", CONFIG, COUNT, broker, "--topic=results")


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(1)


def list_subscriptions() -> dict:
    return json.loads(run_command("subscription", "list", CONFIG, "--json"))


def wait_for_readers() -> None:
    """Returns once every subscription is less than 2 s behind."""
    wait_until(lambda: all(s["lag"] < 2 * RATE for s in list_subscriptions()["subscriptions"]))


def list_sinks() -> list[dict]:
    nodes = json.loads(run_command("cluster", "status", CLUSTER, "--json"))["nodes"]
    return [node for node in nodes if node["role"] == "sink"]


def read_received_bytes(sink_pids: set[int]) -> dict[tuple[int, str], int]:
    """Returns the bytes that each process has received from a sink, by socket."""
    listing = subprocess.run(["ss", "-tinpOH"], check=True, capture_output=True, text=True).stdout
    pattern = r"(\S+) +(\S+) +users:\S*pid=(\d+).* bytes_received:(\d+)"
    sockets = re.findall(pattern, listing)
    sink_addresses = {local for local, _, pid, _ in sockets if int(pid) in sink_pids}
    return {
        (int(pid), local): int(byte_count)
        for local, peer, pid, byte_count in sockets
        if peer.rpartition(":")[2] in {address.rpartition(":")[2] for address in sink_addresses}
    }


def print_received_bytes(title: str) -> None:
    sink_pids = {sink["pid"] for sink in list_sinks()}
    wait_for_readers()
    start_time, start = time.monotonic(), read_received_bytes(sink_pids)
    time.sleep(WINDOW_SECONDS)
    end = read_received_bytes(sink_pids)
    event_count = RATE * (time.monotonic() - start_time)
    assert processes["produce"].poll() is None, "the input ended too early; raise DURATION"
    print(f"{title}, bytes from sinks per event of the cluster:")
    for name, process in processes.items():
        byte_count = sum(end[key] - start.get(key, 0) for key in end if key[0] == process.pid)
        if name != "produce":
            print(f"  {name}: {byte_count / event_count:.1f}", flush=True)


def write_input() -> Path:
    random = np.random.default_rng(1)
    weights = 1 / np.arange(1, STREAM_COUNT + 1)
    streams = random.choice(STREAM_COUNT, EVENT_COUNT, p=weights / weights.sum())
    labels = pd.array(random.integers(2, size=EVENT_COUNT), dtype="Int64")
    labels[random.random(EVENT_COUNT) >= 0.02] = pd.NA
    names = np.array([f"depot-{index:08d}" for index in range(STREAM_COUNT)])
    frame = pd.DataFrame({"stream": names[streams], "event_id": range(EVENT_COUNT)})
    path = DIRECTORY / "input.csv"
    frame.assign(label=labels, x=random.integers(-999, 999, EVENT_COUNT)).to_csv(path, index=False)
    (DIRECTORY / "job.yaml").write_text("features: [{name: x, scale: 500}]")
    return path


def inject_faults() -> None:
    for index in range(4):
        kill_process(f"shard-{index}")
        start_reader(index)
    start_export("export-2")
    time.sleep(8)
    os.kill(list_sinks()[0]["pid"], signal.SIGKILL)
    kill_process("export-0")
    wait_for_readers()
    run_command("cluster", "start", CLUSTER)
    # The paused reader and export are replaced, and must write nothing twice when they resume.
    paused = [processes.pop("shard-3"), processes["export-1"]]
    processes["fenced"] = paused[0]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    start_reader(3)
    time.sleep(5)
    for process in paused:
        process.send_signal(signal.SIGCONT)
    wait_for_readers()
    os.kill(list_sinks()[1]["pid"], signal.SIGKILL)
    kill_process("shard-0")
    start_reader(0)
    assert processes["produce"].poll() is None, "the input ended too early; raise DURATION"


def read_csv(*paths: Path) -> pd.DataFrame:
    frames = [pd.read_csv(path, float_precision="round_trip")[COLUMNS] for path in paths]
    return pd.concat(frames, ignore_index=True)


def read_topic() -> pd.DataFrame:
    java = [os.environ["JAVA_HOME"] + "/bin/java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
    java += ["-cp", "target/launch/lib/*:target/launch/lib/kafka/*"]
    command = [*java, "experiments/shards/ReadTopic.java", os.environ["BROKER"], "results"]
    lines = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return pd.DataFrame(map(json.loads, lines), columns=COLUMNS)


def check_results(title: str, actual: pd.DataFrame, expected: pd.DataFrame) -> None:
    """A stable sort by stream keeps the order in which each stream's results were written."""
    frames = [f.sort_values("stream", kind="stable", ignore_index=True) for f in (actual, expected)]
    pd.testing.assert_frame_equal(frames[0], frames[1], check_exact=True)
    print(f"{title}: {len(actual):,} results, each once and in its stream's order")


def check_outputs() -> None:
    expected = read_csv(DIRECTORY / "whole")
    assert sorted(expected["event_id"]) == list(range(EVENT_COUNT))
    files = (DIRECTORY / "shard-0").glob("results-*.csv")
    shards = [
        read_csv(*sorted(files, key=lambda path: int(path.stem.removeprefix("results-")))),
        read_csv(DIRECTORY / "shard-1"),
        read_csv(DIRECTORY / "shard-2"),
        pd.read_sql("SELECT * FROM results ORDER BY rowid", sqlite3.connect(DIRECTORY / "shard-3")),
    ]
    print("Shares of the shards:", *(f"{len(shard) / EVENT_COUNT:.0%}" for shard in shards))
    assert sum(shard["stream"].nunique() for shard in shards) == expected["stream"].nunique()
    check_results("Shard readers", pd.concat(shards), expected)
    check_results("Exports", read_topic(), expected)


def run_steps() -> None:
    input_file = write_input()
    options = ["--job", DIRECTORY / "job.yaml", "--processors=3", "--code=2+1"]
    run_command("cluster", "start", CLUSTER, *options)
    run_command("subscription", "create", CONFIG, "--shards=4", "shared")
    start_process("whole", ECSTREAM, "consume", CONFIG, COUNT, "--output", DIRECTORY / "whole")
    for index in range(4):
        start_reader(index)
    for name in ("previous-0", "previous-1"):
        start_export(name, PREVIOUS_ECSTREAM)
    wait_until(lambda: len(list_subscriptions()["subscriptions"]) == 3)
    start_process("produce", ECSTREAM, "produce", CONFIG, f"--rate={RATE}", input_file)
    time.sleep(15)
    print_received_bytes("Before the upgrade of the exports")
    for index in range(2):
        kill_process(f"previous-{index}")
        start_export(f"export-{index}")
    time.sleep(10)
    print_received_bytes("After the upgrade of the exports")
    inject_faults()
    for name, process in processes.items():
        assert process.wait(300) == int(name == "fenced"), f"{name}: exit {process.returncode}"
    check_outputs()


try:
    run_steps()
finally:
    for running in processes.values():
        running.kill()
