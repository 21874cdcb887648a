package io.ecstream.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.numeric.LittleEndian;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayedRunTest {
  private static final int FEATURE_COUNT = 8;

  @TempDir Path directory;

  @Test
  void aJobUpdateAddsAtMostOneRun() throws IOException {
    RunHistory history = new RunHistory();
    history.jobFile = writeJob(0);
    for (int batch = 1; batch <= FEATURE_COUNT; batch++) {
      history.jobUpdateFiles.put((long) batch, writeJob(batch));
    }
    ReplayedRun run = new ReplayedRun(history);
    run.advanceToBatch(0)
        .getFirst()
        .processBatch(
            LittleEndian.encodeDoubles(
                DoubleStream.generate(() -> 0.01).limit(FEATURE_COUNT).toArray()),
            LittleEndian.encodeDoubles(1),
            LittleEndian.encodeDoubles());

    assertThat(run.advanceToBatch(FEATURE_COUNT + 1)).hasSize(FEATURE_COUNT + 1);
  }

  private Path writeJob(int rescaledCount) throws IOException {
    List<Feature> features =
        IntStream.range(0, FEATURE_COUNT)
            .mapToObj(index -> new Feature("x" + index, 0, index < rescaledCount ? 2 : 1))
            .toList();
    Job job =
        Job.withDefaults(features)
            .withOptimizer(OptimizerSettings.createDefaults(OptimizerSettings.Type.ADAPTIVE));
    return Files.writeString(directory.resolve(rescaledCount + ".yaml"), JobFile.format(job));
  }
}
