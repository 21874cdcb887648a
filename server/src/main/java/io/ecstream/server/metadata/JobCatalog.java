package io.ecstream.server.metadata;

import com.google.common.base.Preconditions;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.server.metadata.models.JobCodec;
import io.ecstream.server.metadata.models.JobTable;
import io.ecstream.server.wire.JobEntry;
import io.ecstream.server.wire.ProducerRange;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The jobs that a replica knows, decoded on first use. Thread-safe. */
public final class JobCatalog {
  private static final int MAX_CACHED_LEARNERS = 16;
  private static final int MAX_CACHED_MAPPINGS = 64;

  private record MappingKey(long sourceEpoch, long targetEpoch) {}

  private final Learner initialLearner;
  private final Supplier<JobTable> table;
  private final Cache<Long, Learner> learners =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_LEARNERS).build();
  private final Cache<MappingKey, FeatureMapping> mappings =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_MAPPINGS).build();

  /** {@code state} must be thread-safe; it returns the replica's current state. */
  public JobCatalog(Job initialJob, Supplier<MetadataState> state) {
    initialLearner = new Learner(initialJob);
    table = () -> state.get().getJobs();
  }

  public long getLatestEpoch() {
    return table.get().getLatestEpoch();
  }

  /** Returns whether {@code epoch}, as an unsigned number, is at most the latest epoch. */
  public boolean isCommitted(long epoch) {
    return epoch >= 0 && epoch <= getLatestEpoch();
  }

  /** Returns whether the values of {@code range} are known to be valid under the latest job. */
  public boolean isValidationCurrent(ProducerRange range) {
    return table.get().isValidationCurrent(range);
  }

  /** Returns the epoch that introduced the feature names of a committed one. Its job is kept. */
  public long getFeaturesEpoch(long epoch) {
    return table.get().getFeaturesEpoch(epoch);
  }

  /** Returns null if the job is evicted, or if the replica has not reached it. */
  public @Nullable Learner findLearner(long epoch) {
    if (epoch == 0) {
      return initialLearner;
    }
    JobEntry entry = table.get().findEntry(epoch);
    return entry == null
        ? null
        : learners.asMap().computeIfAbsent(epoch, _ -> new Learner(JobCodec.decodeJob(entry)));
  }

  /** Every job from that of the checkpoint to the latest is available. */
  public Learner getLearner(long epoch) {
    return Preconditions.checkNotNull(findLearner(epoch), "job epoch %s is not kept", epoch);
  }

  /** Returns the rule of the job update to {@code epoch}, which must be kept and above 0. */
  public ConversionRule getConversionRule(long epoch) {
    return Preconditions.checkNotNull(table.get().findEntry(epoch)).getConvertsWholeState()
        ? ConversionRule.WHOLE_STATE
        : ConversionRule.SQUARED_SUMS;
  }

  /** Returns what clients see of a kept job. Its request size is the one that its update stored. */
  public JobDescription describeJob(long epoch) {
    JobDescription description = JobDescriptions.describeJob(getLearner(epoch).getJob());
    JobEntry entry = table.get().findEntry(epoch);
    return entry == null
        ? description
        : description.toBuilder()
            .setMaxRequestEvents(
                Math.min(
                    description.getMaxRequestEvents(),
                    entry.getDescription().getMaxRequestEvents()))
            .build();
  }

  /** Returns the mapping between the feature columns of two committed epochs. */
  public FeatureMapping getMapping(long sourceEpoch, long targetEpoch) {
    return mappings
        .asMap()
        .computeIfAbsent(
            new MappingKey(getFeaturesEpoch(sourceEpoch), getFeaturesEpoch(targetEpoch)),
            key ->
                FeatureMapping.matchFeatures(
                    getLearner(key.sourceEpoch()).getJob().features(),
                    getLearner(key.targetEpoch()).getJob().features()));
  }
}
