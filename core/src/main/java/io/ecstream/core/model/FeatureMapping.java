package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Matches the features of a target job to those of a source job, by name. Immutable. */
public final class FeatureMapping {
  public static final int ABSENT = -1;

  private final int sourceCount;
  private final int[] sourceIndexes;
  private final boolean isIdentity;

  /** Names match as in a CSV header: without regard to case and surrounding whitespace. */
  public FeatureMapping(List<String> sourceNames, List<String> targetNames) {
    sourceCount = sourceNames.size();
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int index = 0; index < sourceCount; index++) {
      indexesByName.put(Feature.normalizeName(sourceNames.get(index)), index);
    }
    sourceIndexes =
        targetNames.stream()
            .mapToInt(name -> indexesByName.getOrDefault(Feature.normalizeName(name), ABSENT))
            .toArray();
    isIdentity = Arrays.equals(sourceIndexes, IntStream.range(0, sourceCount).toArray());
  }

  public int getSourceCount() {
    return sourceCount;
  }

  public boolean isIdentity() {
    return isIdentity;
  }

  /** Returns row-major float64 rows with the target's columns. An absent feature gets NaN. */
  public ByteBuffer mapRows(ByteBuffer sourceRows) {
    if (isIdentity) {
      return sourceRows.slice();
    }
    int rowCount = LittleEndian.countRows(sourceRows, sourceCount);
    DoubleBuffer source = LittleEndian.viewDoubles(sourceRows);
    ByteBuffer target = LittleEndian.allocateBytes(rowCount * sourceIndexes.length * Double.BYTES);
    for (int row = 0; row < rowCount; row++) {
      for (int index : sourceIndexes) {
        target.putDouble(index == ABSENT ? Double.NaN : source.get(row * sourceCount + index));
      }
    }
    return target.flip();
  }

  /** Returns the index of the feature in the source, or {@link #ABSENT}. */
  public int findSourceIndex(int targetIndex) {
    return sourceIndexes[targetIndex];
  }
}
