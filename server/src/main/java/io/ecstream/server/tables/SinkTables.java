package io.ecstream.server.tables;

import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Checkpoint;

/** What a sink does with tables beyond keeping copies. */
public record SinkTables(
    TableHolder holder, TableLoader loader, TableCommands commands, CheckpointTables checkpoints) {
  public static SinkTables create(
      Environment environment, MetadataReplica replica, TableHolder holder) {
    return new SinkTables(
        holder,
        new TableLoader(environment, holder),
        new TableCommands(environment, replica, holder),
        new CheckpointTables(environment, replica, holder));
  }

  /** Call in each poll, after the calls that wait for {@code latest} have taken their tables. */
  public void poll(Checkpoint latest, long nowNanos) {

    commands.poll(nowNanos);
    loader.poll(latest);
  }
}
