package io.ecstream.server.scoring;

import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.server.wire.Checkpoint;

/** Reads the model of a checkpoint. */
public final class ModelCodec {
  private ModelCodec() {}

  public static Model readModel(Checkpoint checkpoint, Learner learner) {
    return checkpoint.getModel().isEmpty()
        ? learner.createInitialModel()
        : Model.fromBytes(checkpoint.getModel().asReadOnlyByteBuffer());
  }
}
