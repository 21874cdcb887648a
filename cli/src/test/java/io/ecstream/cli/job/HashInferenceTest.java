package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.CommandResult;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings.Cross;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hashed columns and crosses of {@code job init} and {@code run}. */
class HashInferenceTest {
  @TempDir Path directory;

  @Test
  void hashesRecurringTextAndCrossesColumnsWithFewValues() throws IOException {
    Path file =
        writeRows(
            "a,b,c,d,x",
            9000,
            row -> "a%d,b%d,c%d,d%d,%d".formatted(row % 3, row % 7, row % 3001, row, row % 5));

    CommandResult result = runSuccessfully("job", "init", file);

    Job job = JobFile.parseText(result.output());
    assertThat(job.getFeatureNames()).containsExactly("a", "b", "c", "x");
    assertThat(job.listHashedFeatures()).hasSize(3).allMatch(feature -> feature.keepLatest() == 0);
    assertThat(job.hashing().crosses()).containsExactly(new Cross("a", "b"));
    assertThat(result.errors()).containsPattern("'d' .* few of its values recur");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%d.5%%", "$%d.50", "\"%d,50 \u20ac\"", "%d kg", "%dkg", "%d.5GB", "(%d)", "-"})
  void refusesNumbersThatAFormatOrAMarkerMakesText(String format) throws IOException {
    Path file =
        writeRows(
            "x,share",
            900,
            row ->
                row % 7
                    + ","
                    + (format.equals("-") && row % 3 == 0
                        ? row % 100
                        : format.formatted(row % 100)));

    assertThat(runForFailure("job", "init", file))
        .contains("column 'share'", "holds numbers such as", "--hashed 'share'");
    assertThat(inferJob(file, "--hashed=share").listHashedFeatures()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "UA%d, 100",
    "Zone %d, 100",
    "%d Main St, 100",
    "N%dAA, 100",
    "%dA, 100",
    "%d-Jan, 30",
    "192.168.178.%d, 40",
    "%d months, 3"
  })
  void hashesCodesAndAFewFormattedNumbers(String format, int valueCount) throws IOException {
    assertThat(
            inferJob(writeRows("a", 900, row -> format.formatted(row % valueCount)))
                .listHashedFeatures())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"%d pallets, 900", "1000000%04dDE, 1"})
  void omitsASingleQuantityAndUniqueCodes(String format, int rowInterval) throws IOException {
    Path file =
        writeRows(
            "x,note",
            900,
            row -> row % 7 + "," + (row % rowInterval == 0 ? format.formatted(row) : ""));

    assertThat(inferJob(file).features()).hasSize(1);
  }

  @Test
  void followsTheOptions() throws IOException {
    Path file =
        writeRows(
            "stream,a,b,hour",
            100,
            row -> "s%d,a%d,b%d,%d".formatted(row % 2, row % 3, row % 5, row % 7));

    Job job = inferJob(file, "--hashed=hour", "--cross=stream,A", "--categorical=b");

    assertThat(job.listHashedFeatures())
        .extracting(Feature::name)
        .containsExactly("stream", "a", "hour");
    assertThat(job.getFeatureNames()).contains("b=b0");
    assertThat(job.hashing().crosses()).containsExactly(new Cross("stream", "a"));
    assertThat(runForFailure("job", "init", file, "--cross=a")).contains("two column names");
    assertThat(runForFailure("job", "init", file, "--hashed=a", "--categorical=a"))
        .contains("conflicts");
  }

  @Test
  void expiresValuesOnlyInAFileThatIsInTimeOrder() throws IOException {
    assertThat(
            inferJob(writeRows("k,t", 3000, row -> "k" + row / 100 + "," + (1_700_000_000 + row)))
                .features())
        .containsExactly(Feature.createHashed("k", 4));
    assertThat(
            inferJob(writeRows("k", 3000, row -> LocalDate.ofEpochDay(row / 100).toString()))
                .features())
        .containsExactly(Feature.createHashed("k", 4));
    // Sorted by a customer, who will return.
    assertThat(
            inferJob(
                    writeRows(
                        "k,t", 3000, row -> "k" + row / 100 + "," + (1_700_000_000 + row % 100)))
                .features())
        .containsExactly(Feature.createHashed("k", 0));
  }

  @Test
  void learnsAnInteractionByDefault() throws IOException {
    Path file =
        writeRows("a,b", 8000, row -> "a%d,b%d".formatted(row / 2 % 2, (row / 2 + row) % 2));

    assertThat(runSuccessfully("run", file).output()).containsPattern("log loss +0\\.[012]");
  }

  @Test
  void matchesTextExactlyButForSpacesAndAnIntegersFraction() throws IOException {
    String[] values = {"00123", "0123", "aB", "Ab", "7", " 7.0", "NA", ""};
    Path file = writeRows("code,x", 800, row -> values[row % 8] + ",0");
    Path model = directory.resolve("model.json");

    runSuccessfully("run", file, "--model", model);

    assertThat(new ObjectMapper().readTree(model.toFile()).get("hashed_weights"))
        .filteredOn(weight -> weight.asDouble() != 0)
        .hasSize(5);
  }

  @Test
  void refusesAValueThatIsTooLong() throws IOException {
    Path file = writeRows("note,x", 100, row -> "\u00e9".repeat(row == 50 ? 513 : 512) + ",1");

    assertThat(runSuccessfully("job", "init", file).errors())
        .containsPattern("'note' .* has 1026 bytes");
    assertThat(runForFailure("run", file, "--hashed=note"))
        .contains("line 52", "'note'", "1026 bytes", "1024");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      [{name: a, hashed: true}], hash_bits: 23                  | from 4 to 22
      [{name: a, hashed: true, scale: 2}]                       | no offset, scale
      [{name: a, keep_latest: 2}]                               | add hashed: true
      [{name: a, hashed: true, keep_latest: 9}], hash_bits: 6   | raise hash_bits
      [{name: a, hashed: true}, {name: x}], crosses: [[a, x]]   | two different columns
      [{name: a}], hash_bits: 8                                 | need a feature with hashed
      [{name: a, hashed: true}], initial_model: {weights: [1]}  | no dense weight
      [{name: a, hashed: true}], optimizer: {type: ftrl, l1: 1} | l1 does not apply
      """)
  void refusesAnInvalidJob(String text, String expectedMessage) throws IOException {
    Path job = Files.writeString(directory.resolve("job.yaml"), "{features: " + text + "}");

    assertThat(runForFailure("run", writeRows("a,x", 1, _ -> "1,1"), "--job", job))
        .contains(expectedMessage);
  }

  private static Job inferJob(Object... arguments) {
    return JobFile.parseText(
        runSuccessfully(Stream.concat(Stream.of("job", "init"), Stream.of(arguments)).toArray())
            .output());
  }

  private Path writeRows(String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    Stream<String> rows =
        IntStream.range(0, rowCount).mapToObj(row -> row % 2 + "," + formatRow.apply(row));
    return Files.write(
        directory.resolve("events.csv"),
        Stream.concat(Stream.of("label," + header), rows).toList());
  }
}
