package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Learner;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.training.HandoffTrainer;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.OrderedBatch;
import java.util.HashMap;
import java.util.Map;

/** Serves sinks' dispatch requests: loads the payloads, then has a worker encode and send them. */
final class Dispatcher {
  private final Environment environment;
  private final PayloadStore store;
  private final DispatchEncoder encoder;
  private long activeBytes;

  /** A dispatch whose payloads are loading. */
  private static final class LoadingDispatch {
    final Map<Long, ByteString> payloadsByBatch = new HashMap<>();
    int loadedCount;
  }

  Dispatcher(Environment environment, Learner learner, PayloadStore store, HandoffTrainer trainer) {
    this.environment = environment;
    this.store = store;
    encoder =
        new DispatchEncoder(
            environment.getNetwork(),
            learner,
            run -> environment.execute(() -> trainer.addRun(run)));
  }

  /** Drops the request if too many are in progress; the sink then repeats it. */
  void handleDispatch(String sinkId, Dispatch dispatch) {
    if (activeBytes > environment.getMaxQueueBytes()) {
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
                    encoder.sendDispatch(sinkId, dispatch, loading.payloadsByBatch);
                    return dispatchBytes;
                  },
                  finishedBytes -> activeBytes -= finishedBytes);
            }
          });
    }
  }
}
