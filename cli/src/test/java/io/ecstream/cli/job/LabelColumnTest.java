package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How {@code job init} finds the header and the classes. In the cases, a slash ends a line. */
class LabelColumnTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # values                     | options                                     | expected labels
          on time/late/ON TIME /NA     |                                             | 0/1/0/
          on time/late/on time         | --positive-label=On Time                    | 1/0/1
          ja/nein/nein//nein           |                                             | 1/0/0//0
          2/1/2.0                      |                                             | 1/0/1
          2/4/2                        | --negative-label=4                          | 1/0/1
          <=50K/>50K/<=50K             |                                             | 0/1/0
          fraud/no/fraud               |                                             | 1/0/1
          F/N/N                        | --positive-label=F                          | 1/0/0
          0/-1/0                       | --positive-label=-1                         | 0/1/0
          None/Fraud/                  | --negative-label=None,--positive-label=Fraud | 0/1/
          ham/ham                      | --negative-label=ham,--positive-label=spam  | 0/0
          yes/0/True/no                |                                             | 1/0/1/0
          """)
  void recordsTheClassesForRunAndReplay(String values, @Nullable String options, String expected)
      throws IOException {
    Path input = writeLines("label,x/" + values.replace("/", ",1/") + ",2");
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"), runSuccessfully(createCommand(input, options)).output());
    Path results = directory.resolve("results.csv");

    runSuccessfully("run", input, "--job", job, "--output", results);

    assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)[5]))
        .containsExactly(expected.split("/", -1));
    runSuccessfully("replay", "--job", job, "--input", input, "--results", results);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          label,x/a,1/b,2/c,3              |                        | line 4: column 'label': 'c' is a third
          label,x/#DIV!,1/1,2/0,3          |                        | line 2: column 'label': '#DIV!' is a third label value, besides '1', '0'
          label,x/0,1/1,2/2,3              |                        | --loss squared
          label,x/None,1/Fraud,2           |                        | is the only label value
          label,x/F,1/N,2                  |                        | is the same boolean
          label,x/a,1/b,2                  | --positive-label=c     | are ['a', 'b'], not 'c' and
          label,x/a,1/b,2                  | --positive-label=a,--loss=squared | logistic loss
          label,x/1,1/0,2                  | --include=label        | has no effect
          x,kind/1,ham/2,spam/3,ham/4,spam | --label-column=spam    | line 1: the header lacks the column spam
          x,late/7,1/8,0/9,1               | --label-column=1       | line 1: the header lacks the column 1
          x,y,kind/,,label/1,2,0/3,4,1     |                        | line 1: the header lacks the column label
          ,x,kind/0,5,label/1,2,0/2,4,1    |                        | line 1: the header lacks the column label
          x,y/1,0/2,1                      |                        | line 1: the header lacks the column label
          1,2,a/3,4,label/5,6,b/7,8,a      |                        | found no header
          5.1,3.5,spam/4,3,ham/2,1,spam    | --label-column=spam    | line 1: this is a row of data
          1,2,yes/3,4,no                   | --label-column=yes     | line 1: this is a row of data
          5.1,3.5,1/4,3,0/2,7,0            | --label-column=1       | line 1: this is a row of data
          5.1,3,17/4,3,20/2,7,9            | --label-column=3,--loss=squared | line 1: this is a row of data
          """)
  void refusesWithTheCause(String lines, @Nullable String options, String expectedMessage)
      throws IOException {
    assertThat(runForFailure(createCommand(writeLines(lines), options))).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0,1,2/5,6,1/7,8,0                       | --label-column=2
          2019,2020,label/5,6,1/7,8,0             |
          Report,,/0,1,label/5,6,1/7,8,0          |
          inputs,inputs,output/x,y,label/5,6,1/7,8,0 |
          a,b,y/5,6,y/7,8,n                       | --label-column=y
          """)
  void acceptsAnUnusualHeader(String lines, @Nullable String options) throws IOException {
    Job job =
        JobFile.parseText(runSuccessfully(createCommand(writeLines(lines), options)).output());
    assertThat(job.features().stream().map(feature -> feature.offset())).containsExactly(6.0, 7.0);
  }

  @Test
  void refusesAValueThatTheJobDoesNotName() throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            "{features: [{name: x}], columns: {negative_label: 1, positive_label: 2}}");
    assertThat(runForFailure("run", writeLines("label,x/1,5/0,6"), "--job", job))
        .contains("line 3", "'0' is neither the job's negative_label '1'");
  }

  @Test
  void startsAtTheWeightedBaseRate() throws IOException {
    Path input = writeLines("label,sample_weight,x/1,,1/0,14.5,2/,3,4");
    assertThat(JobFile.parseText(runSuccessfully("job", "init", input).output()).initialIntercept())
        .isEqualTo(StrictMath.log(0.1));
  }

  private static Object[] createCommand(Path input, @Nullable String options) {
    return Stream.concat(
            Stream.of("job", "init", input),
            options == null ? Stream.empty() : Stream.of(options.split(",", -1)))
        .toArray();
  }

  private Path writeLines(String lines) throws IOException {
    return Files.writeString(directory.resolve("events.csv"), lines.replace('/', '\n') + "\n");
  }
}
