package io.ecstream.kafka.export;

import org.jspecify.annotations.Nullable;

/**
 * The choices of a {@link KafkaExporter}.
 *
 * @param isUnlabelledOnly the subscription must omit the results of labelled events
 * @param allowsUncleanElection accept topics that an unclean leader election can truncate
 */
public record ExportOptions(
    String topic,
    String subscription,
    boolean isUnlabelledOnly,
    boolean allowsUncleanElection,
    Action action) {

  /** What the exporter does before it returns. */
  public sealed interface Action {}

  /** Writes the results below {@code endOffset}. */
  public record Export(long endOffset) implements Action {}

  /** Stores the owner of a position that has none. */
  public record Migrate() implements Action {}

  /** Binds the subscription to the topic, in place of its previous destination. */
  public record Move() implements Action {}

  /**
   * Replaces the position in Kafka with a {@link Reconciler}.
   *
   * @param unmarkedResults null if the user has not stated it
   * @param abandonsLostEvents continue although the topic has results of events that the cluster
   *     lacks
   */
  public record Reconcile(@Nullable ResultOrigin unmarkedResults, boolean abandonsLostEvents)
      implements Action {}

  /** Whether the exporter's cluster or another one has scored a result. */
  public enum ResultOrigin {
    OWN,
    FOREIGN
  }

  /** Returns the name of the subscription that an export to {@code topic} reads by default. */
  public static String formatOwnSubscription(String topic) {
    return "export:" + topic;
  }

  boolean hasOwnSubscription() {
    return subscription.equals(formatOwnSubscription(topic));
  }

  boolean reconciles() {
    return action instanceof Reconcile;
  }
}
