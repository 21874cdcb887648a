package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Matches the features of a target job to those of a source job, by name. Immutable. */
public final class FeatureMapping {
  public static final int ABSENT = -1;

  private final int sourceCount;
  private final int[] sourceIndexes;
  private final boolean isIdentity;

  /** {@code exactCategory} is null unless the feature is a category with exact matching. */
  private record Key(String name, @Nullable String exactCategory, boolean isHashed) {
    static Key describeFeature(Feature feature) {
      return new Key(
          feature.name(),
          feature.match() == CategoryMatch.EXACT ? feature.category() : null,
          feature.isHashed());
    }

    boolean isOtherFeatureThan(Key other) {
      return isHashed != other.isHashed
          || (exactCategory != null
              && other.exactCategory != null
              && !exactCategory.equals(other.exactCategory));
    }
  }

  /** Like {@link #matchFeatures}, for features of which none is hashed or an exact category. */
  public FeatureMapping(List<String> sourceNames, List<String> targetNames) {
    this(sourceNames, targetNames, name -> new Key(name, null, false));
  }

  private <T> FeatureMapping(List<T> source, List<T> target, Function<T, Key> createKey) {
    List<Key> sourceKeys = source.stream().map(createKey).toList();
    List<Key> targetKeys = target.stream().map(createKey).toList();
    sourceCount = source.size();
    sourceIndexes = new int[target.size()];
    Arrays.fill(sourceIndexes, ABSENT);
    matchRemainingKeys(sourceKeys, targetKeys, key -> key);
    matchRemainingKeys(sourceKeys, targetKeys, Key::name);
    matchRemainingKeys(sourceKeys, targetKeys, key -> Feature.normalizeName(key.name()));
    isIdentity = Arrays.equals(sourceIndexes, IntStream.range(0, sourceCount).toArray());
  }

  /**
   * Matches each source feature at most once. An equal name is preferred, and then one that differs
   * in case or surrounding whitespace, as in a CSV header. Two different exact categories never
   * match, nor do a hashed and a numeric column.
   */
  public static FeatureMapping matchFeatures(List<Feature> source, List<Feature> target) {
    return new FeatureMapping(source, target, Key::describeFeature);
  }

  /** Gives each unmatched target the first unmatched source with an equal {@code selectPart}. */
  private void matchRemainingKeys(
      List<Key> sourceKeys, List<Key> targetKeys, Function<Key, Object> selectPart) {
    BitSet matchedSources = new BitSet();
    Arrays.stream(sourceIndexes).filter(index -> index != ABSENT).forEach(matchedSources::set);
    Map<Object, List<Integer>> sourcesByPart =
        IntStream.range(0, sourceCount)
            .filter(index -> !matchedSources.get(index))
            .boxed()
            .collect(Collectors.groupingBy(index -> selectPart.apply(sourceKeys.get(index))));
    for (int target = 0; target < sourceIndexes.length; target++) {
      if (sourceIndexes[target] != ABSENT) {
        continue;
      }
      Key key = targetKeys.get(target);
      for (int source : sourcesByPart.getOrDefault(selectPart.apply(key), List.of())) {
        if (!matchedSources.get(source) && !key.isOtherFeatureThan(sourceKeys.get(source))) {
          sourceIndexes[target] = source;
          matchedSources.set(source);
          break;
        }
      }
    }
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
