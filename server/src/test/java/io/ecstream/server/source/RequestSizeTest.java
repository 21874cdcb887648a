package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.EventValidator;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid requests of a job with the largest micro-batches fit every limit on their path. */
class RequestSizeTest {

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
}
