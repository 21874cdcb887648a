package io.ecstream.server.metadata.models;

import com.google.common.collect.ImmutableSortedMap;
import io.ecstream.server.payload.BoundedValues;
import io.ecstream.server.wire.JobEntry;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that job updates have committed. Epoch 0 is the configured job, which is not stored.
 *
 * <p>A job that changed the feature or column names is kept forever, since a producer or a retained
 * payload may still use its columns. These jobs may take half of {@code max_job_bytes}. Any other
 * job before the checkpoint is evicted when a new job needs the space.
 */
public final class JobTable {
  /** Also bounds the number of jobs. */
  private static final int MIN_CHARGE_BYTES = 4 << 10;

  /** Volatile for the threads that use the {@code JobCatalog}. */
  private volatile ImmutableSortedMap<Long, JobEntry> entries;

  public JobTable(MetadataSnapshot snapshot) {
    entries = ImmutableSortedMap.copyOf(snapshot.getJobsMap());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.putAllJobs(entries);
  }

  public long getLatestEpoch() {
    return entries.isEmpty() ? 0 : entries.lastKey();
  }

  public @Nullable JobEntry findEntry(long epoch) {
    return entries.get(epoch);
  }

  boolean containsEpoch(long epoch) {
    return epoch == 0 || entries.containsKey(epoch);
  }

  /** Returns the epoch that introduced the feature names of {@code epoch}, which may be evicted. */
  public long getFeaturesEpoch(long epoch) {
    Map.Entry<Long, JobEntry> entry = entries.floorEntry(epoch);
    return entry == null ? 0 : entry.getValue().getFeaturesEpoch();
  }

  /** Returns whether the source's validation of {@code range} holds for the latest job. */
  public boolean isValidationCurrent(ProducerRange range) {
    Map.Entry<Long, JobEntry> latest = entries.lastEntry();
    if (latest == null || range.getValidation().getJobEpoch() == latest.getKey()) {
      return true;
    }
    double maxMagnitude =
        range.hasValidation()
            ? range.getValidation().getMaxMagnitude()
            : BoundedValues.DEFAULT_MAGNITUDE;
    return maxMagnitude <= latest.getValue().getSafeMagnitude();
  }

  /** Adds the job of the next epoch, or returns false and changes nothing if it does not fit. */
  boolean tryAppendJob(JobEntry job, long checkpointEpoch, long maxBytes) {
    NavigableMap<Long, JobEntry> next = new TreeMap<>(entries);
    next.put(getLatestEpoch() + 1, job);
    long permanentBytes =
        next.entrySet().stream().filter(JobTable::isPermanent).mapToLong(JobTable::getCharge).sum();
    long totalBytes = next.entrySet().stream().mapToLong(JobTable::getCharge).sum();
    for (Map.Entry<Long, JobEntry> entry : entries.headMap(checkpointEpoch).entrySet()) {
      if (totalBytes > maxBytes && !isPermanent(entry)) {
        totalBytes -= getCharge(entry);
        next.remove(entry.getKey());
      }
    }
    if (totalBytes > maxBytes || permanentBytes > maxBytes / 2) {
      return false;
    }
    entries = ImmutableSortedMap.copyOfSorted(next);
    return true;
  }

  private static boolean isPermanent(Map.Entry<Long, JobEntry> entry) {
    return entry.getValue().getFeaturesEpoch() == entry.getKey();
  }

  private static long getCharge(Map.Entry<Long, JobEntry> entry) {
    return Math.max(MIN_CHARGE_BYTES, entry.getValue().getSerializedSize());
  }
}
