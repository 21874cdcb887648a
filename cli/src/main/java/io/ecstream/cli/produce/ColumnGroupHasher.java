package io.ecstream.cli.produce;

import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * Hashes events so that an input without some feature columns can compare the others. The columns
 * of a job form consecutive groups, and each group determines its own bits of the hash.
 * docs/formats.md has the layout.
 */
final class ColumnGroupHasher {
  private static final int MAX_GROUP_COUNT = 16;

  /** The remaining, highest bits depend only on the stream, id, label and sample weight. */
  private static final int FEATURE_BITS = 48;

  private static final long KEY_MASK = -1L << FEATURE_BITS;

  private final FeatureMapping mapping;
  private final int[] groupsByFeature;
  private final int groupCount;
  private final int bitsPerGroup;
  private final long mask;

  /** Hashes the features of {@code hashedJob}, in events that have those of {@code parsedJob}. */
  ColumnGroupHasher(JobDescription parsedJob, JobDescription hashedJob) {
    mapping =
        new FeatureMapping(InputFeatures.listNames(parsedJob), InputFeatures.listNames(hashedJob));
    Map<String, Integer> indexesByColumn = new HashMap<>();
    int[] columns = new int[hashedJob.getFeaturesCount()];
    for (int feature = 0; feature < columns.length; feature++) {
      String name = JobDescriptions.getColumnName(hashedJob.getFeatures(feature));
      columns[feature] = indexesByColumn.computeIfAbsent(name, _ -> indexesByColumn.size());
    }
    groupCount = Math.min(MAX_GROUP_COUNT, indexesByColumn.size());
    bitsPerGroup = FEATURE_BITS / groupCount;
    groupsByFeature =
        Arrays.stream(columns).map(index -> index * groupCount / indexesByColumn.size()).toArray();
    long featureMask = (1L << (groupCount * bitsPerGroup)) - 1;
    for (int feature = 0; feature < columns.length; feature++) {
      if (mapping.findSourceIndex(feature) == FeatureMapping.ABSENT) {
        featureMask &= ~selectGroupBits(groupsByFeature[feature], -1);
      }
    }
    mask = KEY_MASK | featureMask;
  }

  /** Returns the bits that depend on no feature which the parsed events lack. Others are 0. */
  long getMask() {
    return mask;
  }

  /** Returns whether a bit of the mask depends on a feature. */
  boolean coversFeatures() {
    return mask != KEY_MASK;
  }

  /** Returns the hash by row. {@code hashedEvents} supplies the fields other than the features. */
  IntToLongFunction createRowHasher(EventColumns parsedEvents, EventColumns hashedEvents) {
    long[] keyHashes = EventChecksums.hashEvents(hashedEvents.toBuilder().clearFeatures().build());
    LongBuffer features = Columns.viewColumn(parsedEvents.getFeatures()).asLongBuffer();
    long[] states = new long[groupCount];
    return row -> {
      Arrays.fill(states, keyHashes[row]);
      for (int feature = 0; feature < groupsByFeature.length; feature++) {
        int index = mapping.findSourceIndex(feature);
        if (index != FeatureMapping.ABSENT) {
          int group = groupsByFeature[feature];
          long value = features.get(row * mapping.getSourceCount() + index);
          states[group] = EventChecksums.mixValue(states[group], value);
        }
      }
      long hash = keyHashes[row] & KEY_MASK;
      for (int group = 0; group < groupCount; group++) {
        hash |= selectGroupBits(group, EventChecksums.finishHash(states[group]));
      }
      return hash & mask;
    };
  }

  /** Returns the highest bits of {@code hash}, at the position of {@code group}. */
  private long selectGroupBits(int group, long hash) {
    return (hash >>> (Long.SIZE - bitsPerGroup)) << (group * bitsPerGroup);
  }
}
