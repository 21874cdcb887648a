#!/usr/bin/env python3
"""Runs a command and prints its threads' CPU ns per event: thread_times.py EVENT_COUNT COMMAND..."""

import contextlib
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.05


def sample_threads(process: subprocess.Popen[bytes]) -> Counter[str]:
    """Returns the CPU nanoseconds by thread name, without the number in a pool's names."""
    threads: dict[Path, tuple[str, int]] = {}
    while process.poll() is None:
        with contextlib.suppress(OSError):  # A thread has exited.
            for task in Path(f"/proc/{process.pid}/task").iterdir():
                name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
                threads[task] = name, int((task / "schedstat").read_text().split()[0])
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    nanos_by_name: Counter[str] = Counter()
    for name, nanos in threads.values():
        nanos_by_name[name] += nanos
    return nanos_by_name


if __name__ == "__main__":
    event_count = int(sys.argv[1])
    start_seconds = time.monotonic()
    with subprocess.Popen(sys.argv[2:]) as command:
        times = sample_threads(command)
    print(
        f"{time.monotonic() - start_seconds:.1f} s, {times.total() // event_count} ns per event:",
        ", ".join(f"{name} {nanos // event_count}" for name, nanos in times.most_common(6)),
    )
    sys.exit(command.returncode)
