"""Prints the worst latency and the longest output gap from each fault to the next one, in ms.

Usage: faults.py BENCH_JSON FAULTS_FILE...
BENCH_JSON is the report of 'host.sh check_results'. A line of FAULTS_FILE is a Unix time and a name.
"""

import json
import sys
from pathlib import Path


def main() -> None:
    phases = json.loads(Path(sys.argv[1]).read_text())["phases"]
    seconds = {int(name): phase for name, phase in phases.items() if name.isdigit()}
    lines = [line for path in sys.argv[2:] for line in Path(path).read_text().splitlines()]
    faults = sorted((int(float(time)), name) for time, name in (s.split(" ", 1) for s in lines))
    faults.insert(0, (min(seconds), "no fault"))
    end_times = [time for time, _ in faults[1:]] + [max(seconds)]
    for (start_time, name), end_time in zip(faults, end_times, strict=True):
        selected = [seconds[time] for time in range(start_time, end_time) if time in seconds]
        if selected:
            latencies = [float(phase["latency_max_ms"]) for phase in selected]
            gap = max(phase["max_output_gap_ms"] for phase in selected)
            by_second = " ".join(f"{latency:.0f}" for latency in latencies)
            print(f"{name}: {max(latencies):.0f} ({gap:.0f}); by second: {by_second}")


main()
