package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ecstream.cli.CommandResult;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.server.config.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobCommandTest {
  @TempDir Path directory;

  @Test
  void derivesAFeatureFromEachNumericColumn() throws IOException {
    Path file =
        writeCsv(
            """
            ,stream,event_id,label,km,constant,empty,city,sample_weight
            0,a,1,0,1,0.1,,Bonn,1
            1,a,2,1,,0.1,NA,Graz,2
            2,a,3,,5,0.1,,7,3
            """);

    CommandResult result = runSuccessfully("job", "init", file);

    assertThat(parseJob(result))
        .isEqualTo(
            Job.withDefaults(
                List.of(
                    new Feature("km", 3, 2),
                    new Feature("constant", 0.1, 1),
                    new Feature("empty", 0, 1))));
    assertThat(result.errors())
        .contains(
            "column 1 has no name",
            "'constant' is constant",
            "'empty' is empty",
            "'city' holds text");
  }

  @Test
  void computesStatisticsWithoutOverflowOrCancellation() throws IOException {
    StringBuilder content = new StringBuilder("stream,event_id,label,huge,tiny,shifted,constant\n");
    for (int row = 0; row < 3000; row++) {
      int sign = row < 1500 ? -1 : 1;
      content.append(
          "a,%d,0,%s,%s,%s,0.3\n".formatted(row, sign * 1.7e308, sign * 1e-300, 1e15 + sign));
    }

    List<Feature> features =
        parseJob(runSuccessfully("job", "init", writeCsv(content.toString()))).features();

    assertThat(features.get(0).scale()).isCloseTo(1.7e308, withinPercentage(1e-9));
    assertThat(features.get(1).scale()).isCloseTo(1e-300, withinPercentage(1e-9));
    assertThat(features.get(2).scale()).isCloseTo(1, withinPercentage(5));
    assertThat(features.get(3)).isEqualTo(new Feature("constant", 0.3, 1));
  }

  @Test
  void refusesTextInANumericColumnUnlessItIsExcluded() throws IOException {
    Path file = writeCsv("stream,event_id,label,x,y\na,1,0,1,1\na,2,0,2,3\na,3,0,1O,5\n");

    assertThat(runForFailure("job", "init", file)).contains("line 4", "'x': '1O'", "--exclude");
    assertThat(parseJob(runSuccessfully("job", "init", file, "--exclude", "x")).features())
        .extracting(Feature::name)
        .containsExactly("y");
  }

  @Test
  void requiresSquaredLossForOtherLabels() throws IOException {
    Path file = writeCsv("stream,event_id,label,x\na,1,17.5,1\n");

    assertThat(runForFailure("job", "init", file)).contains("line 2", "'17.5'", "--loss squared");
    assertThat(parseJob(runSuccessfully("job", "init", file, "--loss", "squared")).loss())
        .isEqualTo(Loss.SQUARED);
  }

  @Test
  void refusesAFileWithoutRows() throws IOException {
    assertThat(runForFailure("job", "init", writeCsv("stream,event_id,label,x\n")))
        .contains("has no rows");
  }

  private Path writeCsv(String content) throws IOException {
    return Files.writeString(directory.resolve("events.csv"), content);
  }

  private Job parseJob(CommandResult result) throws IOException {
    return JobFile.read(Files.writeString(directory.resolve("job.yaml"), result.output()));
  }
}
