package io.ecstream.core.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hashed columns of one micro-batch, and the version of the weights that scores it. */
public final class HashedLookup {
  private final HashLayout layout;
  private final HashedWeights weights;
  private final double[][] values;
  private final int rowCount;

  /** {@code values} are as in {@link HashLayout#visitTerms}. */
  HashedLookup(HashLayout layout, HashedWeights weights, double[][] values, int rowCount) {
    this.layout = layout;
    this.weights = weights;
    this.values = values;
    this.rowCount = rowCount;
  }

  /**
   * Returns each row's exact sum of weights, for each lookup. Other threads wait meanwhile, since
   * the table would otherwise move between their versions and these for every micro-batch.
   */
  public static List<double[]> sumWeights(List<HashedLookup> lookups) {
    List<double[]> sums = new ArrayList<>(lookups.size());
    while (sums.size() < lookups.size()) {
      WeightTable table = lookups.get(sums.size()).weights.getTable();
      List<HashedLookup> group =
          lookups.stream()
              .skip(sums.size())
              .takeWhile(lookup -> lookup.weights.getTable().sharesArraysWith(table))
              .toList();
      sums.addAll(
          table.readForScoring(_ -> group.stream().map(HashedLookup::sumForScoring).toList()));
    }
    return sums;
  }

  double[] sumForScoring() {
    return weights.getTable().readForScoring(this::sumEntries);
  }

  double[] sumForTraining() {
    return weights.getTable().readForTraining(this::sumEntries);
  }

  private double[] sumEntries(long @Nullable [] entries) {
    double[] sums = new double[rowCount];
    if (entries != null) {
      layout.visitTerms(
          values,
          rowCount,
          weights.latestValues,
          (indexes, _) -> addWeights(entries, indexes, sums));
      for (int row = 0; row < rowCount; row++) {
        sums[row] *= layout.labelScale;
      }
    }
    return sums;
  }

  private static void addWeights(long[] entries, int[] indexes, double[] sums) {
    for (int row = 0; row < sums.length; row++) {
      sums[row] += WeightTable.getWeight(entries[indexes[row]]);
    }
  }
}
