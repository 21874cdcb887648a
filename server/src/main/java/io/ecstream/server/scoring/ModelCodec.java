package io.ecstream.server.scoring;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.OrderedBatch;

/** Converts models from and to checkpoints. */
public final class ModelCodec {
  private ModelCodec() {}

  public static Model readModel(Checkpoint checkpoint, Learner learner) {
    return checkpoint.getModel().isEmpty()
        ? learner.createInitialModel()
        : Model.fromBytes(checkpoint.getModel().asReadOnlyByteBuffer());
  }

  static Checkpoint createCheckpointAfter(OrderedBatch entry, Model nextModel) {
    return Checkpoint.newBuilder()
        .setNextBatch(entry.getBatch() + 1)
        .setNextOffset(entry.getFirstOffset() + entry.getEventCount())
        .setModel(UnsafeByteOperations.unsafeWrap(nextModel.toBytes()))
        .build();
  }
}
