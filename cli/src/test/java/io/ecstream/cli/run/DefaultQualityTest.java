package io.ecstream.cli.run;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The derived job beats a constant on ordinary data, and {@code run} says when it does not. */
class DefaultQualityTest {
  @TempDir Path directory;
  private final Random random = new Random(5);

  @Test
  void learnsRarePositives() throws IOException {
    Path input =
        writeRows(
            "label,bid",
            20_000,
            _ -> {
              double bid = random.nextGaussian();
              return drawLabel(bid - 5) + "," + bid;
            });
    assertThat(measureRelativeLoss(input)).isLessThan(0.95);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 250", "-1, 1", "2, 1"})
  void learnsFromOneHotColumns(int absentValue, int presentValue) throws IOException {
    Path input =
        writeRows(
            "label," + joinColumns(150, column -> "depot_" + column),
            4000,
            _ -> {
              int depot = (int) (150 * Math.pow(random.nextDouble(), 4));
              return drawLabel(depot == 0 ? 0 : -1)
                  + ","
                  + joinColumns(150, column -> column == depot ? presentValue : absentValue);
            });
    assertThat(measureRelativeLoss(input)).isLessThan(0.99);
  }

  @Test
  void learnsBesideManyColumnsOfNoise() throws IOException {
    Path input =
        writeRows(
            "label,x," + joinColumns(300, column -> "noise_" + column),
            4000,
            _ -> {
              double x = random.nextGaussian();
              return drawLabel(x) + "," + x + "," + joinColumns(300, _ -> random.nextInt(100));
            });
    assertThat(measureRelativeLoss(input)).isLessThan(0.99);
  }

  /** The delay rate oscillates, so a model that tracks it with late labels is out of phase. */
  @Test
  void learnsWithLateLabelsLongAfterTheFileOfJobInit() throws IOException {
    IntFunction<String> formatRow =
        row -> {
          double x = random.nextGaussian();
          int label = drawLabel(0.5 * x - 1 + 0.5 * Math.sin(row * Math.PI / 300));
          return label + "," + x + "," + (1_200_000_000 + 20_000L * row);
        };
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            runSuccessfully("job", "init", writeRows("label,x,time", 500, formatRow)).output());
    Path input = writeRows("label,x,time", 30_000, formatRow);
    assertThat(measureRelativeLoss(input, "--job", job, "--label-delay=70d", "--time-column=time"))
        .isLessThan(0.975);
  }

  @Test
  void learnsBesideACounterLongAfterTheFileOfJobInit() throws IOException {
    IntFunction<String> formatRow =
        row -> {
          double x = random.nextGaussian();
          return drawLabel(0.5 * x - 1) + "," + x + "," + (1000 + 3 * row);
        };
    String header = "label,x,odometer";
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            runSuccessfully("job", "init", writeRows(header, 100, formatRow)).output());
    assertThat(measureRelativeLoss(writeRows(header, 50_000, formatRow), "--job", job))
        .isLessThan(1);
  }

  /** The best possible model has about 0.96. */
  @ParameterizedTest
  @ValueSource(doubles = {1e-3, 1, 1e3})
  void learnsAFeatureAtAnyScale(double factor) throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            "{features: [{name: x}], initial_model: {intercept: -1}, optimizer: {type: adaptive, learning_rate: 0.28}, batch: {max_events: 20}}");
    Path input =
        writeRows(
            "label,x",
            30_000,
            _ -> {
              double x = random.nextGaussian();
              return drawLabel(0.5 * x - 1) + "," + factor * x;
            });
    assertThat(measureRelativeLoss(input, "--job", job)).isLessThan(0.97);
  }

  @Test
  @ExpectedFailure("with late labels, the intercept follows an oscillating base rate out of phase")
  void matchesAConstantWithLateLabelsAndAnUninformativeFeature() throws IOException {
    Path input =
        writeRows(
            "label,x",
            20_000,
            row -> drawLabel(Math.sin(row * Math.PI / 300) - 1) + "," + random.nextGaussian());
    assertThat(measureRelativeLoss(input, "--label-delay=150")).isLessThan(1.005);
  }

  @Test
  void learnsFromATextColumnOrNamesItAsUnused() throws IOException {
    Path input =
        writeRows(
            "label,weather,km",
            1000,
            row ->
                drawLabel(row % 2 * 4 - 2) + (row % 2 == 1 ? ",snow," : ",clear,") + row / 2 % 7);
    assertThat(measureRelativeLoss(input)).isLessThan(0.65);
    assertThat(runSuccessfully("run", input, "--max-categories=0").errors())
        .contains("no better than a constant", "text columns 'weather'")
        .doesNotContain("--learning-rate");
  }

  /** The noise alone gives a relative RMSE of 0.14. */
  @ParameterizedTest
  @ValueSource(doubles = {1e-70, 1e-12, 1e-7, 1, 1e6, 1e30, 1e70})
  void learnsLabelsOfAnyScale(double factor) throws IOException {
    Path input =
        writeRows(
            "label,x,lane",
            10_000,
            _ -> {
              double x = random.nextGaussian();
              int lane = random.nextInt(8);
              double label = 10 + 3 * lane + x + random.nextGaussian();
              return label * factor + "," + x + "," + (char) ('a' + lane) + "-lane";
            });
    assertThat(measureRelativeLoss(input, "--loss=squared")).isLessThan(0.25);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-200, 1e200})
  void refusesLabelsBeyondEveryScale(double factor) throws IOException {
    Path input = writeRows("label,x", 100, row -> row % 7 * factor + "," + row % 5);
    assertThat(runForFailure("run", input, "--loss=squared"))
        .contains("the standard deviation of the labels");
  }

  @Test
  void saysThatAFileWithoutLabelsTrainsNothing() throws IOException {
    assertThat(runSuccessfully("run", writeRows("label,x", 10, row -> "," + row)).errors())
        .contains("was not trained");
  }

  @Test
  void keepsTheEarlierModelFileIfTheRunFails() throws IOException {
    Path model = Files.writeString(directory.resolve("model.json"), "earlier");
    Path job = Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    runForFailure("run", writeRows("label,x", 1, _ -> "1,text"), "--job", job, "--model", model);
    assertThat(model).hasContent("earlier");
  }

  private int drawLabel(double margin) {
    return random.nextDouble() < 1 / (1 + Math.exp(-margin)) ? 1 : 0;
  }

  private static String joinColumns(int columnCount, IntFunction<Object> formatColumn) {
    return IntStream.range(0, columnCount)
        .mapToObj(column -> formatColumn.apply(column).toString())
        .collect(Collectors.joining(","));
  }

  private Path writeRows(String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    return Files.write(
        directory.resolve("events.csv"),
        Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(formatRow))
            .toList());
  }

  /** Returns the model's error divided by that of a constant. */
  private static double measureRelativeLoss(Object... arguments) {
    String report =
        runSuccessfully(Stream.concat(Stream.of("run"), Stream.of(arguments)).toArray()).output();
    Matcher figures = Pattern.compile("(?:log loss|RMSE) +(\\S+) +(\\S+)").matcher(report);
    assertThat(figures.find()).as(report).isTrue();
    return Double.parseDouble(figures.group(1)) / Double.parseDouble(figures.group(2));
  }
}
