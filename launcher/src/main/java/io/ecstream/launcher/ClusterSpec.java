package io.ecstream.launcher;

import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.ZoneRules;
import io.ecstream.core.model.Job;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The choices from which a cluster's configuration is generated.
 *
 * @param processorCount a multiple of the code's group size
 * @param sinkCount an even number
 * @param settings overrides of the default settings, each {@code KEY=VALUE}
 * @param usesTls whether to generate certificates and require mutual TLS
 * @param zoneCount the zones over which a local cluster is spread, or 0 for none
 */
public record ClusterSpec(
    Job job,
    int processorCount,
    CodeParameters code,
    int sourceCount,
    int sinkCount,
    List<String> settings,
    boolean usesTls,
    int zoneCount) {

  private static final int MAX_ZONE_COUNT = 100;

  public ClusterSpec {
    settings = List.copyOf(settings);
    code.validateProcessorCount(processorCount);
    ClusterConfigValidator.validateMemberCounts(sourceCount, sinkCount);
  }

  /** Creates a specification without zones. */
  public ClusterSpec(
      Job job,
      int processorCount,
      CodeParameters code,
      int sourceCount,
      int sinkCount,
      List<String> settings,
      boolean usesTls) {
    this(job, processorCount, code, sourceCount, sinkCount, settings, usesTls, 0);
  }

  /** Returns the {@code zoneCount} for the option {@code --zones}, which is null if absent. */
  public static int parseZoneCount(@Nullable Integer option) {
    if (option != null && (option < ZoneRules.MIN_ZONE_COUNT || option > MAX_ZONE_COUNT)) {
      throw new ConfigException(
          "--zones is %d; expected %d to %d, since fewer do not survive the loss of one"
              .formatted(option, ZoneRules.MIN_ZONE_COUNT, MAX_ZONE_COUNT));
    }
    return Objects.requireNonNullElse(option, 0);
  }

  /** Creates a specification with one pair of sinks. */
  public ClusterSpec(
      Job job,
      int processorCount,
      CodeParameters code,
      int sourceCount,
      List<String> settings,
      boolean usesTls) {
    this(
        job,
        processorCount,
        code,
        sourceCount,
        ClusterConfigValidator.SINK_PAIR_SIZE,
        settings,
        usesTls);
  }

  /** Creates a specification with two sources, default settings and no TLS. */
  public ClusterSpec(Job job, int processorCount, CodeParameters code) {
    this(job, processorCount, code, ClusterConfigValidator.MIN_SOURCE_COUNT, List.of(), false);
  }
}
