package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.FileRotation;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The categories that {@code job init} selects when it does not hash. */
class CategoryInferenceTest {
  @TempDir Path directory;

  @Test
  void selectsFrequentValues() throws IOException {
    List<String> spellings = List.of("rain", "INF", "Snow", " Snow", "Snow ", "NA", "none", "");
    Path file = writeRows("weather", 800, row -> row < 9 ? "hail" : spellings.get(row % 8));

    CommandResult result = inferCategories(file);

    assertThat(listFeatures(result))
        .containsExactly("weather=Snow", "weather=INF", "weather=none", "weather=rain");
    assertThat(result.errors())
        .contains("4 categories; the other values, in 9 rows, occur in fewer than 10 rows");
  }

  @Test
  void keepsSimilarCodesApartAndNamesThem() throws IOException {
    List<String> codes = List.of("00123", "0123", "0012E3", "012000", "aB", "Ab", "7", "7.0");
    Path file = writeRows("customer_id", 800, row -> codes.get(row % 8));

    CommandResult result = inferCategories(file);

    assertThat(JobFile.parseText(result.output()).features())
        .extracting(Feature::category)
        .containsExactlyInAnyOrderElementsOf(codes.subList(0, 7));
    assertThat(result.errors())
        .contains("merges the spellings '7' and '7.0'", "keeps '00123' and '0123' apart");
  }

  @Test
  void learnsOppositeWeightsForCodesOfEqualValue() throws IOException {
    Path file = writeRows("customer_id", 2000, row -> row % 2 == 0 ? "00123" : "0123");
    Path model = directory.resolve("model.json");

    runSuccessfully("run", file, "--categorical=customer_id", "--model", model);

    JsonNode document = new ObjectMapper().readTree(model.toFile());
    assertThat(document.at("/features/0/match").asText()).isEqualTo("exact");
    assertThat(document.at("/weights/0").asDouble()).isLessThan(-1);
    assertThat(document.at("/weights/1").asDouble()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "depot"})
  void takesTheStreamAsAFeatureOnRequest(String name) throws IOException {
    Path file = writeRows(name + ",x", 100, row -> row % 2 + 10 + "," + row);
    String option = "--stream-column=" + name;

    assertThat(listFeatures(inferCategories(file, option))).containsExactly("x");
    assertThat(listFeatures(inferCategories(file, option, "--include=" + name)))
        .containsExactly(name + "=10", name + "=11", "x");
  }

  @Test
  void leavesOutDateSerialsUnlessTheyAreIncluded() throws IOException {
    Path file = writeRows("shipped,x", 100, row -> 45_365 + row / 8.0 + "," + row * 500);

    CommandResult result = inferCategories(file);
    assertThat(listFeatures(result)).containsExactly("x");
    assertThat(result.errors()).contains("'shipped' looks like a spreadsheet's date serial");
    String job = inferCategories(file, "--include=shipped").output();
    assertThat(JobFile.parseText(job).features().getFirst().scale())
        .isCloseTo(90, withinPercentage(1e-9));
  }

  @Test
  void sharesTheLimitAmongColumnsAndNamesThoseLeftOut() throws IOException {
    Path file =
        writeRows("size,depot,note", 6000, row -> "s%d,d%d,n%d".formatted(row % 2, row % 300, row));

    CommandResult result = inferCategories(file);
    assertThat(listFeatures(result)).hasSize(256).startsWith("size=s0", "size=s1", "depot=d0");
    assertThat(result.errors()).containsPattern("'note' .* not a feature, .* fewer than 10 rows");
    assertThat(runSuccessfully("job", "init", file, "--max-categories=2").errors())
        .containsPattern("'depot' .* not a feature, .* 2 most frequent");
    assertThat(runForFailure("job", "init", file, "--max-categories=-1")).contains("0 to 16384");
  }

  @Test
  void findsAFrequentValueAfterManyDistinctOnes() throws IOException {
    Path file =
        writeRows("city", 40_000, row -> row > 25_000 && row % 100 == 0 ? "Ulm" : "c" + row);

    assertThat(listFeatures(inferCategories(file))).containsExactly("city=Ulm");
  }

  @Test
  void takesCodesAndDeclaredColumnsAsCategories() throws IOException {
    Path file = writeRows("zip,hour", 100, row -> row % 2 == 0 ? "01067,5" : "80331,17");

    assertThat(listFeatures(inferCategories(file)))
        .containsExactly("zip=01067", "zip=80331", "hour");
    assertThat(listFeatures(inferCategories(file, "--include=zip", "--categorical=hour")))
        .containsExactly("zip", "hour=17", "hour=5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2024-03-14", "2024-03-14T08:00:00Z", "14.03.2024", "3/14/24 8:00", "14-Mar-24"})
  void leavesOutDatesUnlessTheyAreIncluded(String date) throws IOException {
    Path file = writeRows("day,x", 100, row -> date + "," + row);

    CommandResult result = inferCategories(file);
    assertThat(listFeatures(result)).containsExactly("x");
    assertThat(result.errors()).contains("'day' holds dates");
    assertThat(listFeatures(inferCategories(file, "--include=day"))).contains("day=" + date);
  }

  @Test
  void refusesUndecodableCategories() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("latin.csv"),
            "label,city\n" + "0,Ulm\n1,Köln\n".repeat(20),
            ISO_8859_1);

    assertThat(runForFailure("job", "init", file)).contains("line 3", "--encoding");
    String job = inferCategories(file, "--encoding=ISO-8859-1").output();
    assertThat(job).contains("Köln");
    assertThat(
            runForFailure(
                "run", file, "--job", Files.writeString(directory.resolve("job.yaml"), job)))
        .contains("line 3", "--encoding");
  }

  @Test
  void raisesOnlyTheRateOfCategoriesInALongFile() throws IOException {
    IntFunction<String> formatRow = row -> "c" + row % 3 + "," + row % 4;
    Job shortJob = JobFile.parseText(inferCategories(writeRows("c,x", 1000, formatRow)).output());
    Job longJob = JobFile.parseText(inferCategories(writeRows("c,x", 40_000, formatRow)).output());

    assertThat(longJob.optimizer().learningRate())
        .isCloseTo(3 * shortJob.optimizer().learningRate(), withinPercentage(2));
    assertThat(longJob.features().getLast().scale())
        .isCloseTo(3 * shortJob.features().getLast().scale(), withinPercentage(1e-9));
  }

  private static CommandResult inferCategories(Object... arguments) {
    return runSuccessfully(
        Stream.concat(Stream.of("job", "init", "--max-categories=256"), Stream.of(arguments))
            .toArray());
  }

  private static List<String> listFeatures(CommandResult result) {
    return JobFile.parseText(result.output()).getFeatureNames();
  }

  private Path writeRows(String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    Stream<String> rows =
        IntStream.range(0, rowCount).mapToObj(row -> row % 2 + "," + formatRow.apply(row));
    return Files.write(
        directory.resolve("events.csv"),
        Stream.concat(Stream.of("label," + header), rows).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsCodesInBlocksThatLookNumeric(boolean isPipe) throws IOException {
    Path file = writeRows("destination", 3000, row -> row < 500 ? "01067" : "20095");
    InputStream originalInput = System.in;
    try {
      System.setIn(new ByteArrayInputStream(Files.readAllBytes(file)));
      assertThat(listFeatures(inferCategories(isPipe ? "-" : file)))
          .containsExactly("destination=20095", "destination=01067");
    } finally {
      System.setIn(originalInput);
    }
  }

  @Test
  void countsCodesInTheOpenFileAfterARotation() throws Exception {
    Path file =
        writeRows("destination", 300_000, row -> row < 500 ? "01067" : "20095").toRealPath();
    Path nextFile =
        Files.writeString(
            directory.resolve("next.csv"), "label,destination\n" + "0,Ulm\n1,Bonn\n".repeat(20));
    CommandResult result =
        FileRotation.rotateAfterOpen(file, nextFile, () -> inferCategories(file));

    assertThat(listFeatures(result)).containsExactly("destination=20095", "destination=01067");
  }

  @Test
  void listsEachValueOnceAndWithADecimalPoint() throws IOException {
    String rows = "0;K\u00f6ln;7,5;1,5\n1;Ko\u0308ln;7,5;2,5\n".repeat(20);
    Path file = Files.writeString(directory.resolve("events.csv"), "label;city;size;x\n" + rows);

    assertThat(listFeatures(inferCategories(file, "--categorical=size")))
        .containsExactly("city=K\u00f6ln", "size=7.5", "x");
  }
}
