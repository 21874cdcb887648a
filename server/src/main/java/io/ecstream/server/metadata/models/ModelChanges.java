package io.ecstream.server.metadata.models;

import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.command.PermanentTokens;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.ChangeReceipt;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Orders or refuses imports, rollbacks, job updates and freezes, and gives a repeated call the
 * outcome of the first one.
 */
public final class ModelChanges {
  /** Applies to a proposal without max_change_receipts. Part of the stored format. */
  private static final int MIN_RECEIPT_COUNT = 16;

  private static final Outcome STALE_VALIDATION =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription("the job changed during the call; repeat the call"));
  private static final Outcome STALE_CHALLENGER =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription(
              "the model was replaced during the call, which restarts the challengers; repeat the call"));
  private static final Outcome LATE_ATTEMPT =
      new Outcome.Failed(
          Status.FAILED_PRECONDITION.withDescription(
              "too many other changes followed the first attempt or min_batch to tell whether this one was applied; check 'ecstream model list' before repeating it"));

  private final BatchOrder order;
  private final JobTable jobs;
  private final TableRegistry tables;
  private final List<ChangeReceipt> receipts;
  private final RefusedChanges refusals;
  private final PermanentTokens permanentTokens;
  private long modelStartBatch;

  public ModelChanges(
      MetadataSnapshot snapshot, BatchOrder order, JobTable jobs, TableRegistry tables) {
    this.tables = tables;
    this.order = order;
    this.jobs = jobs;
    receipts = new ArrayList<>(snapshot.getChangeReceiptsList());
    refusals = new RefusedChanges(snapshot);
    modelStartBatch = snapshot.getModelStartBatch();
    permanentTokens = new PermanentTokens(snapshot.getPermanentChangeTokens());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllChangeReceipts(receipts).setModelStartBatch(modelStartBatch);
    refusals.writeSnapshot(snapshot);
    permanentTokens.toMessage().ifPresent(snapshot::setPermanentChangeTokens);
  }

  /** Returns the response of the earlier change with {@code token}, if it was ordered. */
  public Optional<Outcome> findReceipt(long token) {
    return receipts.stream()
        .filter(receipt -> receipt.getToken() == token)
        .findFirst()
        .map(receipt -> new Outcome.Answered(receipt.getResponse()));
  }

  /** Returns the entry after the latest change that replaced the model. */
  public long getModelStartBatch() {
    return modelStartBatch;
  }

  public static boolean replacesModel(ChangeKind kind) {
    return kind != ChangeKind.CHANGE_KIND_FREEZE && kind != ChangeKind.CHANGE_KIND_UNFREEZE;
  }

  /** Converts an import of format version 1. */
  public static ChangeModel convertImport(ImportModelRequest request) {
    return ChangeModel.newBuilder()
        .setToken(request.getImportToken())
        .setChange(
            OrderedBatch.newBuilder()
                .setChangeKind(ChangeKind.CHANGE_KIND_IMPORT)
                .setImportedModel(request.getCoefficients()))
        .build();
  }

  /** Returns {@link Outcome#APPLIED} for an invalid change that no attempt will order. */
  public Outcome changeModel(
      ChangeModel command, long backlogBytes, MetadataLimits limits, int clusterVersion) {
    long token = command.getToken();
    if (refusals.containsToken(token)) {
      return command.getIsInvalid()
          ? Outcome.APPLIED
          : createRefusal("an earlier attempt with this token was refused");
    }
    Optional<Outcome> earlierOutcome = findReceipt(token);
    if (earlierOutcome.isPresent()) {
      return earlierOutcome.get();
    }
    int maxReceiptCount = Math.max(MIN_RECEIPT_COUNT, limits.getMaxChangeReceipts());
    // The receipt of an earlier attempt may have been evicted.
    if (command.hasMinBatch()
        && receipts.size() >= maxReceiptCount
        && command.getMinBatch() < receipts.getFirst().getResponse().getBatch()) {
      return LATE_ATTEMPT;
    }
    if (refusals.mayHaveEvicted(command)) {
      return LATE_ATTEMPT;
    }
    if (permanentTokens.containsToken(token)) {
      return LATE_ATTEMPT;
    }
    if (!command.getIsInvalid() && command.getValidatedJobEpoch() != jobs.getLatestEpoch()) {
      return STALE_VALIDATION;
    }
    if (command.hasChallengerFirstBatch() && command.getChallengerFirstBatch() < modelStartBatch) {
      return STALE_CHALLENGER;
    }
    if (!tables.isSafe(command.getChange().getRestoredModel())) {
      return TableRegistry.UNSAFE_TABLE;
    }
    if (command.getLacksClientMinBatch() && !permanentTokens.tryRecordToken(token, limits)) {
      // Before version 6, a job update has no min_batch, and relies on its expected_job_epoch.
      if (!command.getIsInvalid() && (!command.hasJob() || clusterVersion >= ClusterVersion.V6)) {
        return LimitSets.createRefusal(
            "nothing was changed: the cluster records its limit of %d changes without min_batch; set min_batch, or upgrade the client"
                .formatted(limits.getMaxPermanentTokens()));
      }
    }
    if (command.getIsInvalid()) {
      refusals.recordRefusal(token, order.getNextBatch(), limits);
      return Outcome.APPLIED;
    }
    Optional<Outcome> refusal =
        findRefusalReason(command.getChange(), backlogBytes, limits)
            .map(ModelChanges::createRefusal)
            .or(() -> appendJob(command, limits));
    if (refusal.isPresent()) {
      refusals.recordRefusal(token, order.getNextBatch(), limits);
      return refusal.get();
    }
    boolean wasFrozen = order.isFrozen();
    OrderedBatch batch = order.appendBatch(command.getChange().toBuilder());
    tables.retainUntil(batch.getRestoredModel(), batch.getBatch() + 1);
    if (clusterVersion >= ClusterVersion.V6 && replacesModel(batch.getChangeKind())) {
      modelStartBatch = batch.getBatch() + 1;
    }
    ChangeResponse response =
        ChangeResponse.newBuilder()
            .setBatch(batch.getBatch())
            .setFirstOffset(batch.getFirstOffset())
            .setWasFrozen(wasFrozen)
            .build();
    receipts.add(ChangeReceipt.newBuilder().setToken(token).setResponse(response).build());
    if (receipts.size() > maxReceiptCount) {
      receipts.removeFirst();
    }
    return new Outcome.Answered(response);
  }

  /** Appends the job of a job update, and returns the refusal if it does not fit. */
  private Optional<Outcome> appendJob(ChangeModel command, MetadataLimits limits) {
    long maxBytes = limits.getMaxJobBytes();
    if (!command.hasJob()
        || jobs.tryAppendJob(command.getJob(), order.getCheckpoint().getJobEpoch(), maxBytes)) {
      return Optional.empty();
    }
    return Optional.of(
        LimitSets.createRefusal(
            "nothing was changed: the jobs that changed the feature names would exceed %d bytes, or the jobs in use %d; keep the feature names, or wait until scoring has caught up"
                .formatted(maxBytes / 2, maxBytes)));
  }

  private Optional<String> findRefusalReason(
      OrderedBatch change, long backlogBytes, MetadataLimits limits) {
    if (order.getImportBytes() + BatchOrder.countImportBytes(change) > limits.getMaxImportBytes()) {
      return Optional.of(
          "retained model imports would exceed " + limits.getMaxImportBytes() + " bytes");
    }
    if (order.getSpanCount() >= limits.getMaxBatchesAtImport()) {
      return Optional.of(order.getRetainedCount() + " micro-batches and imports are retained");
    }
    if (backlogBytes + BacklogCharge.computeRecordCharge(0) > limits.getMaxBacklogBytesAtImport()) {
      return Optional.of("backlog.max_bytes is reached");
    }
    return Optional.empty();
  }

  private static Outcome createRefusal(String reason) {
    return LimitSets.createRefusal(
        "nothing was changed: %s; check that the processors, both sinks and the subscribers are running, then repeat the change"
            .formatted(reason));
  }
}
