package io.ecstream.server.metadata;

import com.google.common.base.Preconditions;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.models.UptimeClock;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.SavedModel;
import io.ecstream.server.wire.StartSegment;
import java.util.List;

/**
 * The inputs of the metadata from which a restored cluster starts. Immutable.
 *
 * @param snapshot the metadata after the backup's entry of the log
 * @param checkpoint the state of the computation after every micro-batch of {@code snapshot}
 * @param clusterCheckpoint the cluster's checkpoint at a time after that computation
 * @param savedModels the model history at that time, which has the versions around the changes that
 *     {@code checkpoint} no longer carries
 */
public record RestorePoint(
    MetadataSnapshot snapshot,
    Checkpoint checkpoint,
    Checkpoint clusterCheckpoint,
    List<SavedModel> savedModels) {

  /**
   * Returns {@code snapshot} with every micro-batch scored, so that it needs no payload.
   *
   * <p>No replica of the running cluster has had that state. So it ends with a segment of its own,
   * or a node that stopped at the backup's entry would continue from its different state.
   *
   * @param segmentToken random, and not 0
   */
  public MetadataState createState(long segmentToken, long unixTimeMillis) {
    MetadataState state =
        MetadataState.fromSnapshot(
            snapshot.toBuilder()
                .clearSurvey()
                .clearSavedModels()
                .addAllSavedModels(savedModels.stream().filter(this::isIncluded).toList())
                .build());
    BatchOrder order = state.getOrder();
    Preconditions.checkState(
        checkpoint.getNextBatch() == order.getNextBatch()
            && checkpoint.getNextOffset() == order.getNextOffset(),
        "the checkpoint is at micro-batch %s and offset %s, but the order ends at %s and %s",
        checkpoint.getNextBatch(),
        checkpoint.getNextOffset(),
        order.getNextBatch(),
        order.getNextOffset());
    Checkpoint reported =
        checkpoint.toBuilder()
            .setUptimeMillis(new UptimeClock().readMillis(clusterCheckpoint, 0))
            .setReportTimeMillis(unixTimeMillis)
            .build();
    // The limits of the model history do not depend on the backlog bound.
    state
        .getModelHistory()
        .recordCheckpoint(clusterCheckpoint, reported, LimitSets.createCurrent(Long.MAX_VALUE));
    order.advanceCheckpoint(reported);
    state.getBackupLeases().endLeases(_ -> true);
    state.getTables().restoreTables(TableRules.listModelTables(state));
    state
        .getProducerCharges()
        .releaseCharges(order.getNextOffset(), state.getSubscriptions().getRetainedOffset());
    for (Member member : state.getMembers().getMembership().getMembersList()) {
      state.getSessions().withdrawSyncedOffsets(member.getId());
    }
    StartSegment.Builder segment =
        StartSegment.newBuilder().setToken(segmentToken).setTerm(state.getPosition().getTerm());
    state.applyProposal(Proposal.newBuilder().setStartSegment(segment).build().toByteString());
    return state;
  }

  private boolean isIncluded(SavedModel model) {
    long nextBatch = model.getState().getNextBatch();
    return model.getReason() == Reason.REASON_BEFORE_CHANGE
        ? nextBatch < checkpoint.getNextBatch()
        : nextBatch <= checkpoint.getNextBatch();
  }
}
