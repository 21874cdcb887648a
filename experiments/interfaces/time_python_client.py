"""Prints the wall and CPU seconds of one step: CLUSTER_YAML send|poll FILE ROW_COUNT."""

import sys
import time
from pathlib import Path

import pandas as pd

from ecstream import ClientConfig, Producer, Subscriber

if __name__ == "__main__":
    cluster_file, step, file_name, row_count = sys.argv[1:]
    config = ClientConfig.read_file(cluster_file, identity="admin")
    frame = pd.read_csv(file_name) if step == "send" else pd.DataFrame()
    start_seconds, start_cpu_seconds = time.monotonic(), time.process_time()
    if step == "send":
        with Producer(config, Path(file_name).stem) as producer:
            producer.send(frame)
    else:
        frames: list[pd.DataFrame] = []
        with Subscriber(config, "python") as subscriber:
            while (remaining_count := int(row_count) - sum(map(len, frames))) > 0:
                results = subscriber.poll(min_count=min(remaining_count, 100_000))
                frames.append(results.to_frame())
                subscriber.commit(results.next_offset)
    print(time.monotonic() - start_seconds, time.process_time() - start_cpu_seconds)
    if step == "poll":
        pd.concat(frames).to_pickle(file_name)
