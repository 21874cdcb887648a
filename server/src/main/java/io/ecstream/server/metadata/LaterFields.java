package io.ecstream.server.metadata;

import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.Command;

/**
 * A sink proposes a client's request with the fields that it does not know. They had no effect, so
 * they must have none when a later release replays that entry.
 */
final class LaterFields {
  private LaterFields() {}

  /** Returns {@code command} without the fields that {@code clusterVersion} lacks. */
  static Command omitFields(Command command, int clusterVersion) {
    if (clusterVersion >= ClusterVersion.V5) {
      return command;
    }
    Command.Builder known = command.toBuilder();
    if (command.hasCreateSubscription()) {
      known.getCreateSubscriptionBuilder().clearShardCount();
    } else if (command.hasCommitPosition()) {
      known.getCommitPositionBuilder().clearShardIndexes().clearIsSkip();
    }
    return known.build();
  }
}
