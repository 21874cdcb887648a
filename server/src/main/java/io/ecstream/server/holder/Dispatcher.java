package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Learner;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.training.HandoffTrainer;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves sinks' dispatch requests: loads the payloads, then has a worker encode and send them. */
final class Dispatcher {
  private static final int MAX_READ_AHEAD_BATCHES = 1024;
  private static final int READ_AHEAD_DIVISOR = 16;

  private final Environment environment;
  private final MetadataReplica replica;
  private final PayloadStore store;
  private final DispatchEncoder encoder;
  private long activeBytes;

  /** A dispatch whose payloads are loading. */
  private static final class LoadingDispatch {
    final Map<RecordId, ByteString> payloads = new HashMap<>();
    int loadedCount;
  }

  Dispatcher(
      Environment environment,
      MetadataReplica replica,
      PayloadStore store,
      HandoffTrainer trainer) {
    this.environment = environment;
    this.replica = replica;
    this.store = store;
    encoder =
        new DispatchEncoder(
            environment.getNetwork(),
            replica.getJobs(),
            run -> environment.execute(() -> trainer.addRun(run)));
  }

  /** Drops the request if too many are in progress; the sink then repeats it. */
  void handleDispatch(String sinkId, Dispatch dispatch) {
    if (dispatch.getBatchesCount() == 0 || activeBytes > environment.getMaxQueueBytes()) {
      return;
    }
    Learner learner = replica.getJobs().findLearner(dispatch.getBatches(0).getJobEpoch());
    if (learner == null || !replica.isDefinitionVerified()) {
      reportMissingBatches(sinkId, dispatch);
      return;
    }
    List<RecordReference> records =
        dispatch.getBatchesList().stream().map(OrderedBatch::getRecord).distinct().toList();
    long dispatchBytes = records.stream().mapToLong(RecordReference::getPayloadBytes).sum();
    activeBytes += dispatchBytes;
    LoadingDispatch loading = new LoadingDispatch();
    for (RecordReference record : records) {
      store.loadPayload(
          record,
          loaded -> {
            loaded.ifPresent(payload -> loading.payloads.put(record.getId(), payload));
            if (++loading.loadedCount == records.size()) {
              environment.compute(
                  () -> {
                    encoder.sendDispatch(sinkId, dispatch, learner, loading.payloads);
                    return dispatchBytes;
                  },
                  finishedBytes -> activeBytes -= finishedBytes);
            }
          });
    }
    readAhead(dispatch.getBatchesList().getLast());
  }

  /** Loads the runs that follow {@code last} and that the sink will request from the same node. */
  private void readAhead(OrderedBatch last) {
    BatchOrder order = replica.getState().getOrder();
    long firstBatch = Math.max(last.getBatch() + 1, order.getCheckpoint().getNextBatch());
    long endBatch = Math.min(order.getNextBatch(), firstBatch + MAX_READ_AHEAD_BATCHES);
    long remainingBytes = environment.getMaxQueueBytes() / READ_AHEAD_DIVISOR;
    RecordReference previous = last.getRecord();
    for (long batch = firstBatch; batch < endBatch && remainingBytes > 0; batch++) {
      RecordReference record = order.getBatch(batch).getRecord();
      if (record.getHolderIdsCount() > 0
          && !record.getId().equals(previous.getId())
          && record.getHolderIds(0).equals(previous.getHolderIds(0))) {
        store.prefetchPayload(record);
        remainingBytes -= record.getPayloadBytes();
        previous = record;
      }
    }
  }

  /** Makes the sink use another holder at once. */
  private void reportMissingBatches(String sinkId, Dispatch dispatch) {
    Manifests.Builder manifests = Manifests.newBuilder().setDispatchId(dispatch.getDispatchId());
    dispatch.getBatchesList().forEach(batch -> manifests.addMissingBatches(batch.getBatch()));
    environment.getNetwork().send(sinkId, NodeMessage.newBuilder().setManifests(manifests).build());
  }
}
