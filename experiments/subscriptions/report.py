"""Samples the threads of a running bench and of its sink-1, then prints them and bench's figures.

Usage: report.py SCENARIO BENCH_PID DIRECTORY, which has the output of bench in figures and log.
"""

import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

SAMPLE_SECONDS = 5
TICKS_PER_SECOND = 100
LATENCY_KEYS = ("latency_p50_ms", "latency_p99_ms", "latency_p999_ms", "latency_max_ms")


def read_thread_ticks(pid: int) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for stat_file in Path(f"/proc/{pid}/task").glob("*/stat"):
        name, _, fields = read_process_file(stat_file).partition("(")[2].rpartition(")")
        ticks[re.sub(r"[-#\d]+$", "", name)] += sum(map(int, fields.split()[11:13]))
    return ticks


def read_process_file(path: Path) -> str:
    """Returns an empty string if the process or thread has ended."""
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""


def is_running(pid: int) -> bool:
    return read_process_file(Path(f"/proc/{pid}/cmdline")) != ""


def find_sink_pid(directory: Path) -> int:
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        command = read_process_file(file)
        if f"{directory}/" in command and command.endswith("\0sink-1\0"):
            return int(file.parent.name)
    raise SystemExit(f"no sink-1 runs in {directory}")


def has_warmed_up(log_file: Path) -> bool:
    lines = log_file.read_text().splitlines()
    return any("results/s" in line and "warm-up" not in line for line in lines)


def print_thread_cores(pids: dict[str, int]) -> None:
    start_ticks = {name: read_thread_ticks(pid) for name, pid in pids.items()}
    time.sleep(SAMPLE_SECONDS)
    for name, pid in pids.items():
        busiest = (read_thread_ticks(pid) - start_ticks[name]).most_common(6)
        scale = SAMPLE_SECONDS * TICKS_PER_SECOND
        print(f"  {name} cores:", ", ".join(f"{thread} {n / scale:.2f}" for thread, n in busiest))


def print_figures(scenario: str, figures_file: Path) -> None:
    figures = json.loads(figures_file.read_text().splitlines()[-1])
    seconds = figures["duration_seconds"]
    print(
        f"{scenario}: {figures['events_per_second']} events/s, wrong {figures['wrong_count']};",
        "unfiltered p50, p99, p99.9, max:",
        *(figures[key] for key in LATENCY_KEYS),
    )
    cores = (f"{role} {time / seconds:.2f}" for role, time in figures["cpu_seconds"].items())
    print("  cores:", ", ".join(cores))
    if subscribers := figures.get("subscribers"):
        print(
            f"  {subscribers['count']} subscribers:",
            *(subscribers[key] for key in LATENCY_KEYS),
            f"(at {subscribers['latency_max_at_seconds']} s);",
            *(f"{key} {subscribers[key + '_count']}" for key in ("checked", "wrong", "missing")),
            subscribers["bench_cpu_cores"],
        )


def main() -> None:
    scenario, bench_pid, directory = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
    while is_running(bench_pid) and not has_warmed_up(directory / "log"):
        time.sleep(0.2)
    if is_running(bench_pid):
        print_thread_cores({"sink-1": find_sink_pid(directory), "bench": bench_pid})
    while is_running(bench_pid):
        time.sleep(0.2)
    if (directory / "figures").read_text():
        print_figures(scenario, directory / "figures")


if __name__ == "__main__":
    main()
