package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Learner;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.training.HandoffTrainer;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import java.util.HashMap;
import java.util.Map;

/** Serves sinks' dispatch requests: loads the payloads, then has a worker encode and send them. */
final class Dispatcher {
  private final Environment environment;
  private final MetadataReplica replica;
  private final PayloadStore store;
  private final DispatchEncoder encoder;
  private long activeBytes;

  /** A dispatch whose payloads are loading. */
  private static final class LoadingDispatch {
    final Map<Long, ByteString> payloadsByBatch = new HashMap<>();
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
    long dispatchBytes =
        dispatch.getBatchesList().stream()
            .mapToLong(batch -> batch.getRecord().getPayloadBytes())
            .sum();
    activeBytes += dispatchBytes;
    LoadingDispatch loading = new LoadingDispatch();
    for (OrderedBatch batch : dispatch.getBatchesList()) {
      store.loadPayload(
          batch.getRecord(),
          loaded -> {
            loaded.ifPresent(payload -> loading.payloadsByBatch.put(batch.getBatch(), payload));
            if (++loading.loadedCount == dispatch.getBatchesCount()) {
              environment.compute(
                  () -> {
                    encoder.sendDispatch(sinkId, dispatch, learner, loading.payloadsByBatch);
                    return dispatchBytes;
                  },
                  finishedBytes -> activeBytes -= finishedBytes);
            }
          });
    }
  }

  /** Makes the sink use another holder at once. */
  private void reportMissingBatches(String sinkId, Dispatch dispatch) {
    Manifests.Builder manifests = Manifests.newBuilder().setDispatchId(dispatch.getDispatchId());
    dispatch.getBatchesList().forEach(batch -> manifests.addMissingBatches(batch.getBatch()));
    environment.getNetwork().send(sinkId, NodeMessage.newBuilder().setManifests(manifests).build());
  }
}
