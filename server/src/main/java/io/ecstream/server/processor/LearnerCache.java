package io.ecstream.server.processor;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.RowParameters;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The learner of the latest {@link RowParameters}, so that equal ones cost only a comparison. */
final class LearnerCache {
  private ByteString parameters = ByteString.EMPTY;
  private @Nullable Learner learner;

  Learner getLearner(ByteString rowParameters) {
    // ByteBuffer.equals is vectorized, and ByteString.equals is not.
    ByteBuffer bytes = rowParameters.asReadOnlyByteBuffer();
    if (learner == null || !parameters.asReadOnlyByteBuffer().equals(bytes)) {
      learner = RowParameters.createLearner(bytes);
      // A view would retain the whole message.
      parameters = ByteString.copyFrom(bytes);
    }
    return learner;
  }
}
