package io.ecstream.server.backup;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.HistoryPosition;
import io.grpc.Status;

/** Binds every part of a backup to the history that its entry of the log belongs to. */
final class BackupPositions {
  private BackupPositions() {}

  static HistoryPosition createPosition(MetadataState state) {
    return state.getPosition().toBuilder()
        .setSkipCount(state.getSkips().getHistory().getCount())
        .build();
  }

  /** Returns OK if {@code state} has the same results and models as at {@code position}. */
  static Status checkPosition(MetadataState state, HistoryPosition position) {
    if (state.getAppliedCount() < position.getEntryCount()) {
      return Status.UNAVAILABLE.withDescription("this sink has not applied the backup's entry");
    }
    return state.containsPosition(position)
            && state.getSkips().getHistory().getCount() == position.getSkipCount()
        ? Status.OK
        : Status.INVALID_ARGUMENT.withDescription(
            "the cluster was restored, or skipped lost events, during the backup; repeat the backup");
  }
}
