package io.ecstream.server.scoring;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.PieceReply;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inputs of one micro-batch's results, copied from its task for use on a worker thread. */
final class DecodeJob {
  final BatchTask task;
  private final @Nullable ByteBuffer[] products;
  private final PackedEvents events;
  private final Model model;

  DecodeJob(BatchTask task) {
    this.task = task;
    events = Objects.requireNonNull(task.events);
    model = Objects.requireNonNull(task.scoringModel);
    products = new ByteBuffer[task.replies.length];
    for (int index = 0; index < products.length; index++) {
      PieceReply reply = task.replies[index];
      products[index] = reply == null ? null : reply.getProducts().asReadOnlyByteBuffer();
    }
  }

  int countErasures(int dataPieceCount) {
    int erasureCount = 0;
    for (int index = 0; index < dataPieceCount; index++) {
      erasureCount += products[index] == null ? 1 : 0;
    }
    return erasureCount;
  }

  ResultBatch decodeResults(ErasureCode code, Learner learner) {
    double[] coefficients = model.getCoefficients();
    double[] margins =
        code.decodeMargins(
            products, task.position.getEventCount(), coefficients[coefficients.length - 1]);
    ResultBatch results =
        ResultBatch.newBuilder()
            .setBatch(task.position.getBatch())
            .setFirstOffset(task.position.getFirstOffset())
            .setModelVersion(model.getVersion())
            .setPackedEvents(events)
            .setPredictions(UnsafeByteOperations.unsafeWrap(learner.computePredictions(margins)))
            .build();
    // The events are a view of a message that also holds training rows, which results must not pin.
    return Protobufs.parseMessage(ResultBatch.parser(), results.toByteString());
  }
}
