package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ecstream.cli.CommandResult;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    assertThat(parseJob(result).features())
        .containsExactly(
            new Feature("km", 3, 2), new Feature("constant", 0.1, 1), new Feature("empty", 0, 1));
    assertThat(result.errors())
        .contains(
            "column 1 has no name",
            "'constant' is constant",
            "'empty' is empty",
            "'city' holds text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "event_id,depot,label,km,kg | north Total,,,7,7",
        "event_id,depot,label,km,kg | 600,,,1800,9000",
        "row,depot,label,km,kg | ,,,1800,9000",
        "row,depot,label,km,kg | ,Total,,1800,15",
        "row,depot,label,km,kg | ,Sum,300,1800,9000"
      })
  void refusesARowOfTotalsAboveOrBelowTheEvents(String header, String totalsRow)
      throws IOException {
    String rows = "1,north,0,2,10\n2,south,1,4,20\n".repeat(300);

    assertThat(runForFailure("job", "init", writeCsv(header + "\n" + rows + totalsRow + "\n")))
        .contains("line 602", "row of totals");
    assertThat(runForFailure("job", "init", writeCsv(header + "\n" + totalsRow + "\n" + rows)))
        .contains("line 2", "row of totals");
  }

  @Test
  void refusesARowWithTheSumOfTheLabels() throws IOException {
    Path file = writeCsv("label,km\n" + "10,2\n20,4\n".repeat(300) + "9000,3\n");

    assertThat(runForFailure("job", "init", "--loss", "squared", file))
        .contains("line 602", "column 'label'", "row of totals");
  }

  @Test
  void readsTheBrandTotalOnRequest() throws IOException {
    Path file = writeCsv("brand,label,km\n" + "Shell,0,2\nTotal,1,4\n".repeat(300));

    assertThat(runForFailure("job", "init", file)).contains("line 3", "--no-totals-rows");
    assertThat(parseJob(runSuccessfully("job", "init", "--no-totals-rows", file)).getFeatureNames())
        .containsExactly("brand", "km");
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

  @Test
  void treatsRoundingNoiseAsConstantAndKeepsSmallScales() throws IOException {
    CommandResult result = initializeJob("toll,tiny", "0.3,1e-17", "0.30000000000000004,3e-17");

    assertThat(parseJob(result).features().get(0).scale()).isEqualTo(1);
    assertThat(parseJob(result).features().get(1).scale()).isCloseTo(1e-17, withinPercentage(1e-9));
    assertThat(result.errors())
        .contains("'toll' is constant within rounding")
        .doesNotContain("tiny");
  }

  @Test
  void excludesSavedRowIndexes() throws IOException {
    CommandResult result =
        initializeJob("Unnamed: 0.1,Unnamed: 0,...1,level_0,index", "0,4,1,0,97", "1,9,2,1,104");

    assertThat(parseJob(result).features()).extracting(Feature::name).containsExactly("index");
    assertThat(result.errors()).contains("'Unnamed: 0' is a saved row index");
  }

  @Test
  void treatsBooleansAmongOtherWordsAsText() throws IOException {
    CommandResult result = initializeJob("x,insured,wind", "1,yes,N", "2,no,N", "3,unknown,SW");

    assertThat(parseJob(result).features()).hasSize(2).endsWith(Feature.createHashed("wind", 0));
    assertThat(result.errors()).contains("'insured' holds text");
  }

  @Test
  void takesNoDecimalMarkFromATextColumn() throws IOException {
    Path file =
        writeCsv("stream;event_id;label;kg;gate\na;1;0;1.251;2.5\na;2;0;2.401;B\na;3;0;3.117;C");

    assertThat(runForFailure("job", "init", file)).contains("'1.251' is ambiguous");
  }

  @Test
  void recordsTheFilesOwnColumnsForRunAndReplay() throws IOException {
    Path file =
        writeCsv(
            "Shipment,Depot,km,Late,label\nS-1,Kiel,120,No,5\n=1+1,Ulm,840,Yes,6\n-a_b,Ulm,9,No,7\n007,Ulm,5,,8\n");
    assertThat(runForFailure("job", "init", file, "--label-column=Delayed"))
        .contains("it has Shipment, Depot, km, Late", "--label-column");

    Job job =
        parseJob(
            runSuccessfully(
                "job",
                "init",
                file,
                "--label-column=Late",
                "--id-column=Shipment",
                "--stream-column=Depot"));
    assertThat(job.features()).extracting(Feature::name).containsExactly("km");
    Path jobFile = directory.resolve("job.yaml");
    Path results = directory.resolve("results.csv");
    runSuccessfully("run", file, "--job", jobFile, "--output", results);
    assertThat(results)
        .content()
        .contains("Kiel,S-1,0,", "Ulm,\"'=1+1\",1,", "Ulm,\"-a_b\",0,", "Ulm,\"007\",,");
    runSuccessfully("replay", "--job", jobFile, "--input", file, "--results", results);
  }

  @Test
  void excludesCodesUnlessTheyAreIncluded() throws IOException {
    Path file =
        writeCsv(
            "label,area,dest_zip,CustomerId,country,origin,month,dep_time,paid\nt,01067,10115,1,NO,NO,01,0515,NO\nf,80331,80331,2,SE,NO,11,1200,YES\n");
    assertThat(parseJob(runSuccessfully("job", "init", file)).features())
        .startsWith(Feature.createHashed("origin", 0))
        .extracting(Feature::name)
        .containsExactly("origin", "month", "dep_time", "paid");
    assertThat(parseJob(runSuccessfully("job", "init", file, "--include=area")).features())
        .extracting(Feature::name)
        .contains("area");
  }

  @Test
  void namesATotalsRow() throws IOException {
    assertThat(
            runForFailure(
                "job", "init", writeCsv("stream,event_id,label,x\na,1,1,1\nTotal,,2,6\n")))
        .contains("line 3", "has no event_id");
  }

  @Test
  void excludesTimestampsOrScalesThemForLaterEvents() throws IOException {
    Path file =
        writeCsv(
            "label,s,ms,amount\n1,1700000000,1700000000000,5e8\n0,1700000002,1700000000000,2.5e9\n");

    CommandResult result = runSuccessfully("job", "init", file);
    assertThat(parseJob(result).getFeatureNames()).containsExactly("amount");
    assertThat(result.errors()).contains("'s' looks like a Unix time");
    assertThat(
            parseJob(runSuccessfully("job", "init", file, "--include=s", "--include=ms"))
                .features())
        .extracting(Feature::scale)
        .containsExactly(7_776_000.0, 7_776_000_000.0, 1e9);
  }

  @Test
  void scalesARarelyVaryingColumnByItsVariations() throws IOException {
    List<Feature> features =
        parseJob(initializeJob("flag,fee,level", "1,0,9", "1,0,9", "1,0,9", "1,-1,9", "0,7,5"))
            .features();

    assertThat(features).extracting(Feature::offset).containsExactly(0.0, 0.0, 9.0);
    assertThat(features.stream().mapToDouble(Feature::scale).toArray())
        .containsExactly(new double[] {1, 5, 4}, within(1e-12));
  }

  @ParameterizedTest
  @CsvSource({
    "LOGISTIC, 1700000000, 500",
    "LOGISTIC, 0, 10000",
    "SQUARED, 1700000000, 500",
    "SQUARED, 0, 10000"
  })
  void derivesAJobThatLearnsFromLaterRowsOfAGrowingColumn(
      Loss loss, long firstTime, int sampleRowCount) throws IOException {
    Random random = new Random(1);
    double[] labels = new double[200_000];
    double[] values = new double[2 * labels.length];
    StringBuilder sample = new StringBuilder("stream,event_id,label,time,x\n");
    for (int row = 0; row < labels.length; row++) {
      double x = random.nextGaussian();
      double outcome = x + random.nextGaussian();
      labels[row] = loss == Loss.SQUARED ? 500 + 100 * outcome : outcome > 1 ? 1 : 0;
      values[2 * row] = firstTime + 30.0 * row;
      values[2 * row + 1] = x;
      if (row < sampleRowCount) {
        sample.append("a,%d,%s,%s,%s\n".formatted(row, labels[row], values[2 * row], x));
      }
    }

    Job job =
        parseJob(
            runSuccessfully(
                "job", "init", writeCsv(sample.toString()), "--loss", loss, "--include=time"));

    double meanLabel = Arrays.stream(labels).average().orElseThrow();
    double constantError =
        Arrays.stream(labels).map(label -> loss.computeError(label, meanLabel)).sum();
    assertThat(computeProgressiveError(job, labels, values)).isLessThan(0.8 * constantError);
  }

  /** Returns the summed error when each micro-batch is scored before the model trains on it. */
  private static double computeProgressiveError(Job job, double[] labels, double[] values) {
    Learner learner = new Learner(job);
    Model model = learner.createInitialModel();
    double errorSum = 0;
    for (int start = 0; start < labels.length; start += job.maxBatchEvents()) {
      int end = start + job.maxBatchEvents();
      ByteBuffer rows = LittleEndian.encodeDoubles(Arrays.copyOfRange(values, 2 * start, 2 * end));
      learner.standardizeRows(rows);
      double[] predictions =
          LittleEndian.decodeDoubles(
              learner.computePredictions(learner.computeMargins(model.getCoefficients(), rows)));
      for (int row = start; row < end; row++) {
        errorSum += job.loss().computeError(labels[row], predictions[row - start]);
      }
      ByteBuffer batchLabels = LittleEndian.encodeDoubles(Arrays.copyOfRange(labels, start, end));
      model =
          learner.applyGradient(
              model,
              learner.computeGradient(
                  model.getCoefficients(), rows, batchLabels, LittleEndian.encodeDoubles()));
    }
    return errorSum;
  }

  /** Runs {@code job init} on one unlabelled event for each of {@code featureRows}. */
  private CommandResult initializeJob(String featureNames, String... featureRows)
      throws IOException {
    String rows = "\na,1,," + String.join("\na,1,,", featureRows);
    return runSuccessfully("job", "init", writeCsv("stream,event_id,label," + featureNames + rows));
  }

  private Path writeCsv(String content) throws IOException {
    return Files.writeString(directory.resolve("events.csv"), content);
  }

  private Job parseJob(CommandResult result) throws IOException {
    return JobFile.read(Files.writeString(directory.resolve("job.yaml"), result.output()));
  }
}
