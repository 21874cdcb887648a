"""Stores a shard's results in SQLite, exactly once. Arguments: cluster file, shard, end, database."""

import sqlite3
import sys

from ecstream import ClientConfig, Subscriber

config_file, shard_index, end_offset, database_file = sys.argv[1:]
database = sqlite3.connect(database_file)
with database:
    database.execute("CREATE TABLE IF NOT EXISTS results (offset, stream, event_id, probability)")
    database.execute("CREATE TABLE IF NOT EXISTS position AS SELECT 0 AS next_offset, '' AS token")
offset, token = database.execute("SELECT * FROM position").fetchone()
config = ClientConfig.read_file(config_file)
with Subscriber(config, "shared", offset, token, shard_index=int(shard_index)) as subscriber:
    while offset < int(end_offset):
        frame = subscriber.poll(0.2, min_count=1000).to_frame()
        with database:
            update = database.execute(
                "UPDATE position SET next_offset = ?, token = ? WHERE next_offset = ?",
                (subscriber.next_offset, subscriber.history_token, offset),
            )
            if update.rowcount == 0:
                sys.exit("another reader has stored these results")
            database.executemany(
                "INSERT INTO results VALUES (?, ?, ?, ?)",
                frame[["offset", "stream", "event_id", "prediction"]].itertuples(index=False),
            )
        offset = subscriber.next_offset
        subscriber.commit(offset)
