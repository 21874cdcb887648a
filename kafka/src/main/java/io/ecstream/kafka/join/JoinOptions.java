package io.ecstream.kafka.join;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The choices of a {@link LabelJoin}.
 *
 * @param window the least time for which an event waits for its label, and a label for its event
 * @param keptShare the share of ids to keep, above 0 and at most 1
 * @param partitionCount of the join's state; fixed for the lifetime of the application id
 * @param matchesStreams each stream has its own ids
 * @param idsSpanStreams the events that an earlier release stored with one id in several streams
 *     share a label
 * @param skipsInvalidRecords report an invalid record and continue, instead of failing
 * @param skipsDeletedRecords likewise for records that Kafka deleted before they were read
 * @param allowsUncleanElection accept topics that an unclean leader election can truncate
 */
public record JoinOptions(
    Topics topics,
    Duration window,
    double keptShare,
    int partitionCount,
    boolean matchesStreams,
    boolean idsSpanStreams,
    boolean skipsInvalidRecords,
    boolean skipsDeletedRecords,
    boolean allowsUncleanElection) {
  /** The names of the three inputs and of the output. */
  public record Topics(String events, String results, String labels, String output) {
    public Topics {
      if (Stream.of(events, results, labels, output).distinct().count() < 4) {
        throw new IllegalArgumentException(
            "--events-topic, --results-topic, --labels-topic and --topic must be four different topics");
      }
    }

    List<String> listInputs() {
      return List.of(events, results, labels);
    }
  }

  public JoinOptions {
    if (!window.isPositive()) {
      throw new IllegalArgumentException(
          "--window must be positive, found " + window.toSeconds() + "s");
    }
    if (!(keptShare > 0 && keptShare <= 1)) {
      throw new IllegalArgumentException(
          "--share must be above 0 and at most 1, found " + keptShare);
    }
    if (partitionCount < 1) {
      throw new IllegalArgumentException("--partitions must be positive, found " + partitionCount);
    }
    if (matchesStreams && idsSpanStreams) {
      throw new IllegalArgumentException(
          "--match-streams and --ids-span-streams exclude each other");
    }
  }

  /** Returns the stream that is part of the state's key for a record of {@code stream}. */
  @Nullable String selectKeyStream(@Nullable String stream) {
    return matchesStreams ? stream : null;
  }
}
