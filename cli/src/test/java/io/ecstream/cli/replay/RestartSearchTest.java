package io.ecstream.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two producers start under epoch 0 and alternate. The batches 1 and 3 are job updates. */
class RestartSearchTest {
  private static final int BATCH_EVENT_COUNT = 50;
  private static final List<String> FEATURE_NAMES = List.of("x", "c=A", "c=B", "z");
  private static final List<String> FEATURES_BY_EPOCH =
      List.of(
          "{name: x}, {name: c, categories: [A]}",
          "{name: x}, {name: c, categories: [B, A]}",
          "{name: z}, {name: c, categories: [B, A]}");

  @TempDir Path directory;

  private final List<String> resultLines = new ArrayList<>();
  private final List<StringBuilder> inputs = List.of(new StringBuilder(), new StringBuilder());
  private String optimizer = "type: sgd";
  private double labelShare = 1;
  private int batchCount = 20;
  private IntUnaryOperator categoryByOffset = offset -> offset % 3 % 2;

  @ParameterizedTest
  @CsvSource({
    "type: sgd, 1, 300, 1000, 1000, 1000",
    "type: sgd, 1, 310, 333, 1000, 1000",
    "type: sgd, 1, 1000, 1000, 310, 720",
    "type: sgd, 0, 210, 430, 650, 870",
    "type: adagrad, 0.05, 210, 430, 650, 870",
    "type: adagrad, 1, 50, 99, 100, 120",
    "'type: ftrl, l1: 2', 0.5, 210, 1000, 1000, 1000"
  })
  void findsTheRestartsOfEachProducer(
      String optimizer, double labelShare, int first, int second, int firstAgain, int secondAgain)
      throws IOException {
    this.optimizer = optimizer;
    this.labelShare = labelShare;
    int[][] restartOffsets = {{first, firstAgain}, {second, secondAgain}};
    generateRun(
        offset ->
            offset >= restartOffsets[offset % 2][1]
                ? 2
                : offset >= restartOffsets[offset % 2][0] ? 1 : 0);

    CommandResult result = runReplay();

    assertThat(result.output()).as(result.errors()).contains("1,000 results in 20 micro-batches");
  }

  @Test
  void refusesAMissingRepeatedOrChangedResultAfterARestart() throws IOException {
    generateRun(offset -> offset < 300 || offset % 2 == 1 ? 0 : 1);
    String line = resultLines.get(390);
    int probabilityStart = line.lastIndexOf(',') + 1;
    double probability = Double.parseDouble(line.substring(probabilityStart));

    resultLines.set(390, line.substring(0, probabilityStart) + Math.nextUp(probability) + "\n");
    assertThat(runReplay().errors()).contains("mismatch at offset 390: probability");
    resultLines.set(390, resultLines.get(389).replaceFirst("389", "390"));
    assertThat(runReplay().errors()).contains("mismatch at offset 390: the result is a duplicate");
    resultLines.set(390, line);
    resultLines.removeLast();
    assertThat(runReplay().errors()).contains("has no result");
  }

  @Test
  void refusesAReturnToAnEarlierJob() throws IOException {
    generateRun(offset -> offset >= 300 && offset != 604 && offset % 2 == 0 ? 1 : 0);

    assertThat(runReplay().errors()).contains("mismatch at offset 604");
  }

  @Test
  void refusesARestartUnderAJobBeforeItsUpdate() throws IOException {
    generateRun(offset -> offset < 60 ? 0 : 2);

    assertThat(runReplay().errors()).contains("mismatch at offset 60");
  }

  @Test
  @ExpectedFailure("the search retains only 128 MiB of micro-batches")
  void findsARestartThatChangesNoPredictionForHalfAMillionEvents() throws IOException {
    batchCount = 10_000;
    categoryByOffset = offset -> offset == 300 || offset == 499_998 ? 1 : 0;
    generateRun(offset -> offset < 300 ? 0 : 1);

    assertThat(runReplay().exitCode()).isZero();
  }

  private void generateRun(IntUnaryOperator sentEpochByOffset) {
    Random random = new Random(1);
    ReferenceRun run = new ReferenceRun(JobFile.parseText(formatJob(0)));
    int offset = 0;
    for (int batch = 0; batch < batchCount + 2; batch++) {
      if (batch == 1 || batch == 3) {
        run.updateJob(JobFile.parseText(formatJob(batch / 2 + 1)));
        continue;
      }
      int columnBytes = BATCH_EVENT_COUNT * Double.BYTES;
      ByteBuffer rows = LittleEndian.allocateBytes(columnBytes * FEATURE_NAMES.size());
      ByteBuffer labels = LittleEndian.allocateBytes(columnBytes);
      ByteBuffer weights = LittleEndian.allocateBytes(columnBytes);
      List<String> linePrefixes = new ArrayList<>();
      for (int row = 0; row < BATCH_EVENT_COUNT; row++, offset++) {
        int epoch = sentEpochByOffset.applyAsInt(offset);
        int category = categoryByOffset.applyAsInt(offset);
        double x = random.nextGaussian();
        double z = random.nextGaussian();
        String label = random.nextDouble() >= labelShare ? "" : random.nextInt(4) == 0 ? "1" : "0";
        String fields = offset + "," + label + ",";
        inputs.get(offset % 2).append(fields + x + "," + "AB".charAt(category) + "," + z + "\n");
        rows.putDouble(epoch < 2 ? x : 0).putDouble(1 - category);
        rows.putDouble(epoch > 0 ? category : 0).putDouble(epoch == 2 ? z : 0);
        labels.putDouble(label.isEmpty() ? Double.NaN : Double.parseDouble(label));
        weights.putDouble(1);
        linePrefixes.add(
            offset + "," + batch + "," + run.getModel().getVersion() + ",default," + fields);
      }
      ByteBuffer features =
          new FeatureMapping(FEATURE_NAMES, run.getLearner().getJob().getFeatureNames())
              .mapRows(rows.flip());
      double[] predictions = run.processBatch(features, labels.flip(), weights.flip());
      for (int row = 0; row < BATCH_EVENT_COUNT; row++) {
        resultLines.add(linePrefixes.get(row) + predictions[row] + "\n");
      }
    }
  }

  private String formatJob(int epoch) {
    return "{features: [%s], optimizer: {%s, learning_rate: 0.01}}"
        .formatted(FEATURES_BY_EPOCH.get(epoch), optimizer);
  }

  private CommandResult runReplay() throws IOException {
    String header = "event_id,label,x,c,z\n";
    Path firstInput = writeFile("a.csv", header + inputs.get(0));
    Path secondInput = writeFile("b.csv", header + inputs.get(1));
    String results = ResultFormat.DEFAULT.getHeaderLine() + String.join("", resultLines);
    return CommandResult.runCommand(
        "replay",
        "--job=" + writeFile("0.yaml", formatJob(0)),
        "--job-update=1=" + writeFile("1.yaml", formatJob(1)),
        "--job-update=3=" + writeFile("2.yaml", formatJob(2)),
        "--input=" + firstInput,
        "--input=" + secondInput,
        "--input-epoch=" + firstInput + "=0",
        "--input-epoch=" + secondInput + "=0",
        "--results=" + writeFile("results.csv", results));
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }
}
