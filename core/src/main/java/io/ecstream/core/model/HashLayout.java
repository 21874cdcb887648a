package io.ecstream.core.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Maps the values of a job's hashed columns to indexes of its {@link HashedWeights}, as
 * docs/reference/hashed-columns.md specifies. Immutable.
 *
 * <p>A <em>term</em> is a hashed column or a cross, and gives each row at most one index. Without
 * {@code keep_latest}, all terms share the table. Otherwise its second half consists of
 * <em>regions</em>, one for each value that a column keeps. A region has the weights of that value
 * and of its crosses, so they expire together:
 *
 * <pre>
 * | the other terms | first expiring column: region 0 | region 1 | ... | second expiring column ... |
 * </pre>
 */
final class HashLayout {
  /** The key of a missing value, and of one that its column does not keep. */
  private static final long NO_KEY = 0;

  /** The size of a region is a multiple of this. */
  private static final int REGION_ALIGNMENT = TableEditor.BLOCK_SIZE;

  /** A hashed column. Its regions have the numbers from {@code firstRegion}. */
  record Column(int featureIndex, long seed, int regionCount, int firstRegion) {
    boolean expires() {
      return regionCount > 0;
    }

    /** Returns the region that holds {@code value}, or -1. */
    int findRegion(double[] latestValues, double value) {
      for (int region = firstRegion; region < firstRegion + regionCount; region++) {
        if (latestValues[region] == value) {
          return region;
        }
      }
      return -1;
    }
  }

  /** Receives the indexes of one term, in an array that is reused. */
  interface TermVisitor {
    void visitTerm(int[] indexes, boolean isCross);
  }

  final List<Column> columns;
  final int tableSize;

  /** The unit of the weights and the residuals that a {@link HashedWeights} stores. */
  final double labelScale;

  final int[] regionStarts;
  final int[] regionSizes;
  private final int sharedSize;

  /** The two column indexes of each cross. A column that expires comes first. */
  private final int[][] crosses;

  HashLayout(Job job) {
    List<Feature> features = job.features();
    int[] featureIndexes = listFeatureIndexes(features);
    int regionCount = features.stream().mapToInt(Feature::keepLatest).sum();
    tableSize = featureIndexes.length == 0 ? 0 : 1 << job.hashing().bits();
    labelScale = job.labelScale();
    sharedSize = regionCount == 0 ? tableSize : tableSize / 2;
    regionStarts = new int[regionCount];
    regionSizes = new int[regionCount];
    Column[] hashedColumns = new Column[featureIndexes.length];
    int region = 0;
    int start = sharedSize;
    for (int index = 0; index < hashedColumns.length; index++) {
      Feature feature = features.get(featureIndexes[index]);
      hashedColumns[index] =
          new Column(featureIndexes[index], computeSeed(feature), feature.keepLatest(), region);
      for (int count = 0; count < feature.keepLatest(); count++, region++) {
        regionStarts[region] = start;
        regionSizes[region] = computeRegionSize(features, job.hashing().bits(), feature);
        start += regionSizes[region];
      }
    }
    columns = List.of(hashedColumns);
    List<String> names = job.listHashedFeatures().stream().map(Feature::name).toList();
    crosses =
        job.hashing().crosses().stream()
            .map(cross -> orderColumns(names.indexOf(cross.first()), names.indexOf(cross.second())))
            .toArray(int[][]::new);
  }

  static int[] listFeatureIndexes(List<Feature> features) {
    return IntStream.range(0, features.size())
        .filter(index -> features.get(index).isHashed())
        .toArray();
  }

  /** Throws {@link IllegalArgumentException} if the table is too small for the regions. */
  static void validateRegions(List<Feature> features, int bits) {
    for (Feature feature : features) {
      if (feature.keepLatest() > 0 && computeRegionSize(features, bits, feature) == 0) {
        throw new IllegalArgumentException(
            "features: keep_latest of '%s' is %d, which leaves fewer than %d weights for each value; reduce it, or raise hash_bits"
                .formatted(feature.name(), feature.keepLatest(), REGION_ALIGNMENT));
      }
    }
  }

  /**
   * Visits each column and then each cross. A row that lacks the term has the index {@link
   * #tableSize}.
   *
   * @param values the rows of each hashed column; NaN and 0 are missing values
   * @param latestValues the value that each region holds
   */
  void visitTerms(double[][] values, int rowCount, double[] latestValues, TermVisitor visitor) {
    long[][] keys = new long[columns.size()][];
    int[][] starts = new int[columns.size()][];
    int[] sharedStarts = new int[rowCount];
    int[] indexes = new int[rowCount];
    for (int index = 0; index < keys.length; index++) {
      Column column = columns.get(index);
      keys[index] = computeKeys(column.seed(), values[index], rowCount);
      starts[index] =
          column.expires()
              ? findRegionStarts(column, values[index], latestValues, keys[index])
              : sharedStarts;
      computeIndexes(keys[index], starts[index], getRangeSize(column), indexes);
      visitor.visitTerm(indexes, false);
    }
    long[] crossKeys = new long[crosses.length == 0 ? 0 : rowCount];
    for (int[] cross : crosses) {
      combineKeys(keys[cross[0]], keys[cross[1]], crossKeys);
      computeIndexes(crossKeys, starts[cross[0]], getRangeSize(columns.get(cross[0])), indexes);
      visitor.visitTerm(indexes, true);
    }
  }

  /** Returns the most entries of the table that {@code rowCount} rows select. */
  int boundIndexCount(int rowCount) {
    return (int) Math.min(tableSize, (long) rowCount * (columns.size() + crosses.length));
  }

  private int getRangeSize(Column column) {
    return column.expires() ? regionSizes[column.firstRegion()] : sharedSize;
  }

  /** Of two columns that expire, the earlier in the job has the weights of their cross. */
  private int[] orderColumns(int first, int second) {
    int earlier = Math.min(first, second);
    int later = Math.max(first, second);
    return columns.get(earlier).expires() ? new int[] {earlier, later} : new int[] {later, earlier};
  }

  private static long[] computeKeys(long seed, double[] values, int rowCount) {
    long[] keys = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long key = mixBits(seed | ((long) values[row] & 0xFFFF_FFFFL));
      keys[row] = values[row] > 0 ? key : NO_KEY;
    }
    return keys;
  }

  /** Also removes the keys of the values that have no region. */
  private int[] findRegionStarts(
      Column column, double[] values, double[] latestValues, long[] keys) {
    int[] starts = new int[keys.length];
    int region = -1;
    for (int row = 0; row < keys.length; row++) {
      if (row == 0 || values[row] != values[row - 1]) {
        region = column.findRegion(latestValues, values[row]);
      }
      if (region < 0) {
        keys[row] = NO_KEY;
      } else {
        starts[row] = regionStarts[region];
      }
    }
    return starts;
  }

  private static void combineKeys(long[] first, long[] second, long[] keys) {
    for (int row = 0; row < keys.length; row++) {
      long key = mixBits(first[row] + second[row]);
      keys[row] = first[row] == NO_KEY || second[row] == NO_KEY ? NO_KEY : key;
    }
  }

  private void computeIndexes(long[] keys, int[] starts, int rangeSize, int[] indexes) {
    for (int row = 0; row < indexes.length; row++) {
      int index = starts[row] + (int) (((keys[row] >>> 32) * rangeSize) >>> 32);
      indexes[row] = keys[row] == NO_KEY ? tableSize : index;
    }
  }

  /** The finalizer of SplitMix64 (Steele, Lea and Flood, 2014). */
  static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
    return mixed ^ (mixed >>> 31);
  }

  private static long computeSeed(Feature feature) {
    CRC32 checksum = new CRC32();
    checksum.update(Feature.normalizeName(feature.name()).getBytes(StandardCharsets.UTF_8));
    return checksum.getValue() << 32;
  }

  private static int computeRegionSize(List<Feature> features, int bits, Feature feature) {
    int columnCount = (int) features.stream().filter(other -> other.keepLatest() > 0).count();
    int size = (1 << (bits - 1)) / columnCount / feature.keepLatest();
    return size - size % REGION_ALIGNMENT;
  }

  /** Returns whether each term of both has the same indexes. */
  boolean hasSameIndexes(HashLayout other) {
    return tableSize == other.tableSize
        && Arrays.equals(regionStarts, other.regionStarts)
        && listExpiringSeeds().equals(other.listExpiringSeeds());
  }

  private List<Long> listExpiringSeeds() {
    return columns.stream().filter(Column::expires).map(Column::seed).toList();
  }
}
