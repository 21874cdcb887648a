package io.ecstream.server.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Job;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.RecordReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTaskTest {
  private final BatchTask task =
      new BatchTask(
          OrderedBatch.newBuilder()
              .setEventCount(1)
              .setRecord(RecordReference.getDefaultInstance())
              .build(),
          Job.MAX_FEATURES,
          ErasureCode.of(8, 2),
          0);

  @Test
  void chargesOneWideRowForEachDataProcessor() {
    assertThat(task.memoryBytes).isEqualTo(8 * Job.MAX_FEATURES * Double.BYTES);
  }

  @Test
  void retainsOnlyTheGradientsOnceItIsDecoded() {
    PieceReply gradient = PieceReply.newBuilder().setGradient(ByteString.copyFromUtf8("g")).build();
    PieceReply reply = gradient.toBuilder().setProducts(ByteString.copyFromUtf8("p")).build();
    task.startAttempt(new Attempt(0, "source-0", List.of(), List.of(task), Plan.CODED, 0), 0);
    task.addReply(0, reply);
    task.startDecoding(0);

    task.finishDecoding(ResultBatch.getDefaultInstance());
    task.addReply(1, reply);

    assertThat(task.findReply(0)).isEqualTo(gradient);
    assertThat(task.findReply(1)).isEqualTo(gradient);
  }
}
