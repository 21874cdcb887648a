package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.model.HashSettings.Cross;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class HashedColumnsTest {
  private static final Feature X = new Feature("x", 0, 1);
  private static final Feature CUSTOMER = Feature.createHashed("customer", 0);
  private static final Feature DATE = Feature.createHashed("date", 2);
  private static final Job JOB =
      Job.withDefaults(List.of(CUSTOMER, X, DATE))
          .withOptimizer(new OptimizerSettings(OptimizerSettings.Type.ADAPTIVE, 0.2, 0, 0, 100))
          .withHashing(new HashSettings(List.of(new Cross("customer", "date")), 14));

  private final SplittableRandom random = new SplittableRandom(1);
  private final ReferenceRun run = new ReferenceRun(JOB);

  /** The indexes are the test vectors of docs/reference/hashed-columns.md. */
  @Test
  void updatesTheDocumentedIndexesByTheDocumentedSteps() {
    run.updateJob(
        Job.withDefaults(List.of(CUSTOMER, X, Feature.createHashed("date", 4)))
            .withOptimizer(JOB.optimizer())
            .withHashing(JOB.hashing()));
    trainRow("ACME", "2024-05-31", 1);
    double[] weights = run.getModel().getHashedWeights().exportWeights(1);
    assertThat(IntStream.range(0, weights.length).filter(index -> weights[index] != 0))
        .containsExactlyInAnyOrder(3103, 9114, 9719);
    assertThat(weights[3103]).isCloseTo(0.3 * 0.5 / (0.5 + 0.5), within(1e-7));
    assertThat(weights[9114]).isEqualTo(weights[3103]);
    assertThat(weights[9719]).isCloseTo(0.3 * 0.5 / (20 * 0.5 + 0.5), within(1e-7));
    assertThat(run.getModel().getCoefficients()).startsWith(0, 0, 0);
  }

  @Test
  void learnsAnEffectThatOnlyTheCrossShows() {
    for (int row = 0; row < 4000; row++) {
      trainRow("c" + row % 2, "d" + row / 2 % 2, (row + row / 2) % 2);
    }
    assertThat(computeMargin("c0", "d0")).isLessThan(-1);
    assertThat(computeMargin("c1", "d0")).isGreaterThan(1);
    assertThat(computeMargin("c1", "d1")).isLessThan(-1);
  }

  @Test
  void expiresTheValueThatHasGoneLongestWithoutALabel() {
    for (String date : List.of("d1", "d2", "d1", "d3")) {
      trainRow("ACME", date, 1);
    }
    double withoutDate = computeMargin("ACME", "");
    assertThat(computeMargin("ACME", "d2")).isEqualTo(withoutDate);
    assertThat(computeMargin("ACME", "d1")).isGreaterThan(withoutDate);
    assertThat(computeMargin("ACME", "d3")).isGreaterThan(withoutDate);
    // The customer, and two dates with their crosses.
    assertThat(
            Arrays.stream(run.getModel().getHashedWeights().exportWeights(1)).filter(w -> w != 0))
        .hasSize(5);
  }

  @Test
  void roundsTheSumOfDenseAndHashedTermsOnce() {
    Learner learner = run.getLearner();
    for (int trial = 0; trial < 300; trial++) {
      double hashedWeight = (float) (random.nextInt(-1 << 30, 1 << 30) * 0x1p-24);
      double[] weights = new double[1 << 14];
      weights[3103] = hashedWeight;
      double intercept = Math.scalb(random.nextGaussian(), -random.nextInt(70));
      double weight = random.nextGaussian();
      // Every other row cancels, so that the low bits decide.
      double x = trial % 2 == 0 ? -hashedWeight / weight : random.nextGaussian();
      Model model =
          learner.importModel(
              0, new double[] {0, weight, 0, intercept}, weights, new double[2], new double[0]);
      BigDecimal expected =
          new BigDecimal(weight)
              .multiply(new BigDecimal(x))
              .add(new BigDecimal(intercept))
              .add(new BigDecimal(hashedWeight));
      assertThat(learner.computeMargins(model, createView(hashText("ACME"), x, 0)))
          .containsExactly(expected.doubleValue());
    }
  }

  @Test
  void trainsOnTheLabelledRowsAloneAndLeavesEarlierVersionsUnchanged() {
    Learner learner = run.getLearner();
    Model follower = learner.createInitialModel();
    List<Model> versions = new ArrayList<>();
    List<double[]> versionWeights = new ArrayList<>();
    for (int batch = 0; batch < 40; batch++) {
      double[] rows = drawRows(300, batch);
      double[] labels =
          random
              .doubles(300)
              .map(value -> value < 0.5 ? Double.NaN : Math.floor(value + 0.2))
              .toArray();
      int[] labelledRows = IntStream.range(0, 300).filter(row -> labels[row] >= 0).toArray();
      Model previous = run.getModel();
      run.processBatch(createView(rows), createView(labels), createView());
      Model next = run.getModel();
      double[] selectedRows =
          Arrays.stream(labelledRows)
              .flatMap(row -> IntStream.range(3 * row, 3 * row + 3))
              .mapToDouble(index -> rows[index])
              .toArray();
      double[] selectedLabels =
          Arrays.stream(labelledRows).mapToDouble(row -> labels[row]).toArray();
      assertThat(
              learner.updateModel(
                  previous, createView(selectedRows), createView(selectedLabels), createView()))
          .isEqualTo(next);
      follower = follower.applyUpdate(next.encodeUpdate(previous));
      assertThat(follower).isEqualTo(next);
      assertThat(follower.exportState(1)).isEqualTo(next.exportState(1));
      versions.add(next);
      versionWeights.add(next.getHashedWeights().exportWeights(1));
    }
    assertThat(versions).map(version -> Model.fromBytes(version.toBytes())).isEqualTo(versions);
    assertThat(versions)
        .map(version -> version.getHashedWeights().exportWeights(1))
        .containsExactlyElementsOf(versionWeights);
    ByteBuffer update = versions.getLast().encodeUpdate(versions.get(38));
    assertThat(update.remaining())
        .isLessThan(
            TableSnapshot.encodeTable(versions.getLast().getHashedWeights().getTable()).remaining()
                / 2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> versions.get(5).applyUpdate(update))
        .withMessageContaining("an update of other hashed weights");
  }

  @Test
  void restoresAnExportedModelWithEveryBit() {
    for (int batch = 0; batch < 20; batch++) {
      run.processBatch(createView(drawRows(50, batch)), createView(new double[50]), createView());
    }
    Model model = run.getModel();
    HashedWeights table = model.getHashedWeights();
    assertThat(
            run.getLearner()
                .importModel(
                    20,
                    model.getCoefficients(),
                    table.exportWeights(1),
                    table.exportLatestValues(),
                    model.exportState(1)))
        .isEqualTo(model);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                run.getLearner()
                    .importModel(
                        0, model.getCoefficients(), new double[0], new double[0], new double[0]))
        .withMessageContaining("0 hashed_weights");
  }

  @Test
  void keepsTheWeightsThroughAJobUpdateUnlessTheirIndexesChange() {
    trainRow("ACME", "d1", 1);
    HashedWeights table = run.getModel().getHashedWeights();
    run.updateJob(
        Job.withDefaults(List.of(DATE, Feature.createHashed("lane", 0), CUSTOMER))
            .withHashing(JOB.hashing()));
    assertThat(run.getModel().getHashedWeights()).isEqualTo(table);
    run.updateJob(
        Job.withDefaults(List.of(Feature.createHashed("date", 3), CUSTOMER))
            .withHashing(JOB.hashing()));
    assertThat(run.getModel().getHashedWeights().exportWeights(1)).containsOnly(0);
    run.updateJob(Job.withDefaults(List.of(new Feature("customer", 0, 1))));
    assertThat(run.getModel().getHashedWeights()).isEqualTo(HashedWeights.NONE);
  }

  private double[] drawRows(int rowCount, int batch) {
    double[] rows = new double[3 * rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[3 * row] = hashText(row % 9 == 0 ? "" : "c" + random.nextInt(3000));
      rows[3 * row + 1] = random.nextGaussian();
      rows[3 * row + 2] = hashText("d" + (batch / 7 + random.nextInt(batch == 30 ? 5 : 2)));
    }
    return rows;
  }

  private void trainRow(String customer, String date, int label) {
    run.processBatch(
        createView(hashText(customer), 0, hashText(date)), createView(label), createView());
  }

  private double computeMargin(String customer, String date) {
    return run.getLearner()
        .computeMargins(run.getModel(), createView(hashText(customer), 0, hashText(date)))[0];
  }

  /** Returns the standardized value, which is 0 for a missing one. */
  private static double hashText(String text) {
    CRC32 checksum = new CRC32();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return text.isEmpty() ? 0 : 0x1p40 + (double) checksum.getValue();
  }
}
