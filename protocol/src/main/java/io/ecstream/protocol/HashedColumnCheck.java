package io.ecstream.protocol;

import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.ColumnSelection;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.v1.JobDescription;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that the hashed columns of a job hold values of {@link TextHash}. Thread-safe. */
final class HashedColumnCheck {
  private final JobDescription job;
  private final int[] featureIndexes;

  HashedColumnCheck(JobDescription job) {
    this.job = job;
    featureIndexes =
        IntStream.range(0, job.getFeaturesCount())
            .filter(index -> job.getFeatures(index).getIsHashed())
            .toArray();
  }

  boolean acceptsMatrix(FloatMatrix features) {
    if (featureIndexes.length == 0) {
      return true;
    }
    ColumnReader columns = ColumnSelection.selectColumns(features, featureIndexes).readColumns();
    double[] values = new double[features.getRowCount() + ColumnReader.PADDING];
    for (int column = 0; column < featureIndexes.length; column++) {
      columns.readColumn(values);
      for (int row = 0; row < features.getRowCount(); row++) {
        if (!TextHash.isValid(values[row])) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the fault of one event, given its features by index, or null. */
  @Nullable String findFault(IntToDoubleFunction features) {
    for (int index : featureIndexes) {
      double value = features.applyAsDouble(index);
      if (!TextHash.isValid(value)) {
        return "feature '%s' is hashed, but %s is not the hash of a text; send 2^40 plus its CRC-32, as TextHash.hashText and the clients from release 0.5.0 on do"
            .formatted(job.getFeatures(index).getName(), value);
      }
    }
    return null;
  }

  boolean hasColumns() {
    return featureIndexes.length > 0;
  }
}
