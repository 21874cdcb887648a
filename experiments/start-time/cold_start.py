"""Starts a load as 'cluster start' returns, and prints its latency and CPU use per interval.

Arguments: ROOT RATE PROCESSOR_COUNT DURATION_SECONDS [LOAD_COUNT]. A second load shows a cold
load generator against warm nodes (journal/start-time.md).
"""

import csv
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

SAMPLE_SECONDS = 2
TICKS_PER_SECOND = 100


def read_cpu_ticks(roles_by_pid: dict[int, str]) -> Counter[str]:
    """Returns CPU time by role and thread name; processors are not split by thread."""
    ticks: Counter[str] = Counter()
    for pid, role in roles_by_pid.items():
        pattern = "stat" if role == "processor" else "task/*/stat"
        try:
            for file in Path(f"/proc/{pid}").glob(pattern):
                name, _, rest = file.read_text().partition("(")[2].rpartition(")")
                fields = rest.split()
                thread = re.sub(r"[-# ].*", "", name)[:5]
                ticks[f"{role[:3]}.{thread}"] += int(fields[11]) + int(fields[12])
        except OSError:
            pass  # The thread or process has exited.
    return ticks


def run_load(command: list[str], roles_by_pid: dict[int, str], timeline: Path) -> None:
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    roles_by_pid = roles_by_pid | {bench.pid: "bench"}
    previous = read_cpu_ticks(roles_by_pid)
    while bench.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        current = read_cpu_ticks(roles_by_pid)
        scale = SAMPLE_SECONDS * TICKS_PER_SECOND
        used = current - previous
        busiest = " ".join(f"{name} {ticks / scale:.1f}" for name, ticks in used.most_common(9))
        if used["ben.sende"]:
            print(f"cores {used.total() / scale:.1f}: {busiest}")
        previous = current
    figures = json.loads(bench.communicate()[0])
    rows = list(csv.reader(timeline.open()))[1:]
    latencies = [float(row[3]) if int(row[1]) else float("inf") for row in rows]
    maxima = [max(latencies[index : index + 5]) for index in range(0, len(latencies), 5)]
    print("max ms per 0.5 s:", *(f"{latency:.0f}" for latency in maxima))
    for name in ("ack_latency_max_ms", "wrong_count", "cpu_seconds_per_million_events"):
        print(name, figures[name])
    print(sum(latency > 200 for latency in latencies) / 10, "s above 200 ms", flush=True)


def main(root: str, rate: str, processor_count: str, duration: str, load_count: str = "1") -> None:
    ecstream = f"{root}/bin/ecstream"
    with tempfile.TemporaryDirectory() as directory:
        job, cluster, timeline = (Path(directory, name) for name in ("job", "cluster", "timeline"))
        job.write_bytes(subprocess.run([ecstream, "bench", "--print-job"], capture_output=True).stdout)
        start_seconds = time.monotonic()
        try:
            start = ["cluster", "start", cluster, "--job", job, "--processors", processor_count]
            subprocess.run([ecstream, *start], check=True, capture_output=True)
            print(f"cluster start: {time.monotonic() - start_seconds:.1f} s")
            roles_by_pid = {
                int(file.read_text().split()[0]): file.stem.split("-")[0]
                for file in cluster.glob("run/*.pid")
            }
            load = f"bench --config {cluster}/cluster.yaml --rate {rate} --warm-up 0 --json"
            load += f" --duration {duration} --timeline {timeline}"
            for _ in range(int(load_count)):
                run_load([ecstream, *load.split()], roles_by_pid, timeline)
            for log in cluster.glob("logs/s*.log"):
                print(log.stem, re.findall(r"Warmed up .*|failed.*", log.read_text()))
        finally:
            subprocess.run([ecstream, "cluster", "stop", cluster], capture_output=True)


main(*sys.argv[1:])
