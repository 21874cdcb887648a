"""Traces the kill of one of 4 sources under many producers (journal/source-failover.md).

Usage: trace_kill.py RATE PRODUCERS CONNECTIONS WARM_UP_SECONDS, in the root of a built checkout.
BENCH_OPTIONS has further JVM options of bench. Each row has a value before the kill, and then one
per 300 ms: the cores of a group of threads, or the latency in ms.
"""

import csv
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

STEP_SECONDS = 0.3
STEP_COUNT = 8
KILL_SECONDS = 3
THREAD_GROUPS = {
    "io": "ecstream-cl|api",
    "role": "role",
    "workers": "worker",
    "compilers": "C[12] Comp",
    "other": "",
}


def run_command(arguments: str) -> str:
    command = ["bin/ecstream", *arguments.split()]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def read_cpu_seconds(names_by_pid: dict[int, str]) -> dict[tuple[str, str], float]:
    """Returns the CPU time by group and thread id, since compiler threads start and end."""
    seconds = {}
    for pid, process_name in names_by_pid.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            group = next(key for key, pattern in THREAD_GROUPS.items() if re.match(pattern, name))
            tick_count = sum(map(int, fields.split()[11:13]))
            seconds[f"{process_name} {group}", task.name] = tick_count / os.sysconf("SC_CLK_TCK")
    return seconds


def measure_cores(names_by_pid: dict[int, str]) -> dict[str, float]:
    start_time = time.monotonic()
    earlier_seconds = read_cpu_seconds(names_by_pid)
    time.sleep(STEP_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    cores: dict[str, float] = {}
    for key, seconds in read_cpu_seconds(names_by_pid).items():
        added_seconds = seconds - earlier_seconds.get(key, 0)
        cores[key[0]] = cores.get(key[0], 0) + added_seconds / elapsed_seconds
    return cores


def print_latencies(timeline_file: Path) -> None:
    rows = list(csv.DictReader(timeline_file.read_text().splitlines()))
    for column in "latency_p50_ms", "latency_max_ms":
        values: dict[int, float] = {}
        for row in rows:
            step = int((float(row["time_s"]) + 0.01 - KILL_SECONDS) // STEP_SECONDS)
            values[step] = max(values.get(step, 0), float(row[column]))
        print(column, *(round(values[step]) for step in range(-1, STEP_COUNT)))


def print_deoptimizations(log_file: Path, kill_time: float) -> None:
    entries = re.findall(r"\[(\d+)ms\].*?\.([$\w]+\.[$\w<>]+)\(", log_file.read_text())
    counts = Counter(name for millis, name in entries if -0.1 < int(millis) / 1000 - kill_time < 1)
    print(counts.total(), "deoptimizations of bench in 1 s:", counts.most_common(8))


def trace_kill(directory: Path, rate: str, producers: str, connections: str, warm_up: str) -> None:
    nodes = json.loads(run_command(f"cluster status {directory}/cluster --json"))["nodes"]
    java_options = f"-Xlog:deoptimization=debug:file={directory}/traps:timemillis"
    java_options += " " + os.getenv("BENCH_OPTIONS", "")
    log_file = directory / "bench.log"
    with log_file.open("w") as log:
        bench = subprocess.Popen(
            f"""bin/ecstream bench --config {directory}/cluster/cluster.yaml --data freight --json
            --unique-ids --warm-up {warm_up} --duration 14 --timeline {directory}/timeline.csv
            --rate {rate} --producers {producers} --connections {connections} --request-events 10
            --bursts --producer-skew 1 --fault-node source-0 --fault-at {KILL_SECONDS}
            --rejoin-at 6""".split(),
            stdout=subprocess.PIPE,
            stderr=log,
            env=os.environ | {"ECSTREAM_JAVA_OPTIONS": java_options},
        )
    names_by_pid = {bench.pid: "bench"}
    names_by_pid |= {
        node["pid"]: "sources" for node in nodes if re.match("source-[1-3]", node["id"])
    }
    steps = [measure_cores(names_by_pid)] * 2
    while "fault: " not in log_file.read_text():
        if bench.poll() is not None:
            sys.exit(log_file.read_text())
        steps = [steps[-1], measure_cores(names_by_pid)]
    # The kill lies within the last step.
    kill_time = time.time() - STEP_SECONDS
    steps += [measure_cores(names_by_pid) for _ in range(STEP_COUNT - 1)]
    report = json.loads(bench.communicate()[0])
    print({key: value for key, value in report.items() if re.match("latency|wrong|host_st", key)})
    for group in sorted(steps[-1]):
        print(group, *(f"{step.get(group, 0):.1f}" for step in steps))
    print_latencies(directory / "timeline.csv")
    print_deoptimizations(directory / "traps", kill_time)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        Path(name, "job.yaml").write_text(run_command("bench --data freight --print-job"))
        processor_count = os.getenv("PROCESSORS", "20")
        run_command(
            f"cluster start {name}/cluster --job {name}/job.yaml --sources 4"
            f" --processors {processor_count}"
        )
        try:
            trace_kill(Path(name), *sys.argv[1:])
        finally:
            run_command(f"cluster stop {name}/cluster")


main()
