package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.ProducerRange;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid requests of a job with the largest micro-batches fit every limit on their path. */
class RequestSizeTest {
  private final List<List<PendingRequest>> batches = new ArrayList<>();
  private final List<Integer> payloadSizes = new ArrayList<>();
  private final MicroBatcher batcher =
      new MicroBatcher(
          Job.MAX_BATCH_EVENTS,
          (requests, payload) -> {
            batches.add(requests);
            payloadSizes.add(payload.size());
          });

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 137, 138, 1000})
  void theLargestRequestFitsAnApiMessage(int featureCount) {
    Job job =
        new Job(
            IntStream.range(0, featureCount)
                .mapToObj(index -> new Feature("f" + index, 0, 1))
                .toList(),
            Collections.nCopies(featureCount, 0.0),
            0,
            Loss.LOGISTIC,
            OptimizerSettings.DEFAULTS,
            Job.MAX_BATCH_EVENTS);
    long eventBytes =
        EventValidator.MAX_STREAM_BYTES + 2 * Character.BYTES + (4L + featureCount) * Double.BYTES;
    int cursorAndHeaderBytes = 8192;

    assertThat(
            JobDescriptions.describeJob(job).getMaxRequestEvents() * eventBytes
                + cursorAndHeaderBytes)
        .isLessThan(8 << 20);
  }

  @Test
  void longStreamNamesDoNotOverflowALogRecord() {
    addRequests(20, 3000, 0, 3000 * EventValidator.MAX_STREAM_BYTES);

    assertThat(payloadSizes).allMatch(size -> size < RecordLog.MAX_VALUE_BYTES);
  }

  @Test
  void longCursorsDoNotOverflowACommand() {
    addRequests(2000, 1, 4096, 0);

    assertThat(batches).allMatch(requests -> requests.size() * 4096 < 2 << 20);
  }

  /** A job update that removes features can raise max_request_events above the first job's. */
  @Test
  void aRequestAboveTheEventLimitIsAMicroBatchByItself() {
    addRequests(3, Job.MAX_BATCH_EVENTS + 1, 0, 0);

    assertThat(batches).extracting(List::size).containsExactly(1, 1, 1);
  }

  private void addRequests(int requestCount, int eventCount, int cursorBytes, int nameBytes) {
    ProducerRange range =
        ProducerRange.newBuilder()
            .setEventCount(eventCount)
            .setCursor(ByteString.copyFrom(new byte[cursorBytes]))
            .build();
    ByteString payload =
        EventColumns.newBuilder()
            .setStreamNames(ByteString.copyFrom(new byte[nameBytes]))
            .build()
            .toByteString();
    ProduceCall call = new ProduceCall(new DiscardingStream());
    for (int index = 0; index < requestCount; index++) {
      batcher.addRequest(new PendingRequest(call, range, 0, 0), payload);
    }
    batcher.poll(0, true);
    assertThat(batches.stream().mapToInt(List::size).sum()).isEqualTo(requestCount);
  }

  private static final class DiscardingStream implements ResponseStream<ProduceResponse> {
    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public void send(ProduceResponse response) {}

    @Override
    public void close(Status status) {}
  }
}
