"""Sends a CSV file as docs/reference/clients.md shows, and prints each result's id and prediction.

Arguments: CLUSTER_FILE FILE SUBSCRIPTION
"""

import sys

import pandas as pd
from ecstream import ClientConfig, Producer, Subscriber

cluster_file, input_file, subscription = sys.argv[1:]
config = ClientConfig.read_file(cluster_file)
frame = pd.read_csv(input_file, float_precision="round_trip")

with Producer(config, input_file) as producer:
    producer.send(frame.iloc[producer.committed_sequence :])

with Subscriber(config, subscription) as subscriber:
    result_count = 0
    while result_count < len(frame):
        results = subscriber.poll(timeout_seconds=60)
        for event_id, prediction in zip(results.event_ids, results.predictions, strict=True):
            print(f"{event_id},{float(prediction)!r}")
        result_count += len(results)
        subscriber.commit(results.next_offset)
