package io.ecstream.kafka.loss;

import io.ecstream.kafka.KafkaClients;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;

/**
 * Refuses a topic that Kafka may truncate. The records that an unclean leader election removes
 * before a connector has observed their offsets leave no trace. So do those of a sole in-sync
 * replica that loses power, since Kafka elects it again and truncates the others.
 */
public final class UncleanElectionCheck {
  private static final String ELECTION_SETTING = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
  private static final String IN_SYNC_SETTING = TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
  private static final int MIN_IN_SYNC_REPLICA_COUNT = 2;
  private static final String ALTERNATIVE =
      ", or pass --allow-unclean-election to accept that risk";

  private UncleanElectionCheck() {}

  /** Throws unless every one of {@code topics} is known to have unclean elections disabled. */
  public static void checkTopics(Admin admin, Collection<String> topics)
      throws InterruptedException {
    List<String> refusedTopics = new ArrayList<>();
    for (String topic : topics) {
      if (Boolean.parseBoolean(fetchSetting(admin, topic, ELECTION_SETTING))) {
        refusedTopics.add(topic);
      }
    }
    refuseTopics(refusedTopics, ELECTION_SETTING + "=true", "false");
  }

  /** Also throws if one of several replicas can acknowledge a write alone. */
  public static void checkWrittenTopics(Admin admin, Collection<String> topics)
      throws InterruptedException {
    checkTopics(admin, topics);
    List<String> refusedTopics = new ArrayList<>();
    for (String topic : topics) {
      if (KafkaClients.countReplicas(KafkaClients.describeTopic(admin, topic)) > 1
          && Integer.parseInt(fetchSetting(admin, topic, IN_SYNC_SETTING))
              < MIN_IN_SYNC_REPLICA_COUNT) {
        refusedTopics.add(topic);
      }
    }
    refuseTopics(
        refusedTopics,
        "several replicas and " + IN_SYNC_SETTING + "=1",
        Integer.toString(MIN_IN_SYNC_REPLICA_COUNT));
  }

  /** Returns the settings with which a new topic passes {@link #checkWrittenTopics}. */
  public static Map<String, String> createTopicSettings(int replicaCount) {
    return replicaCount == 1
        ? Map.of(ELECTION_SETTING, "false")
        : Map.of(
            ELECTION_SETTING,
            "false",
            IN_SYNC_SETTING,
            Integer.toString(MIN_IN_SYNC_REPLICA_COUNT));
  }

  private static void refuseTopics(List<String> topics, String problem, String expectedValue) {
    if (!topics.isEmpty()) {
      String others =
          topics.size() == 1
              ? ""
              : ", also for " + String.join(", ", topics.subList(1, topics.size()));
      throw new KafkaException(
          "topic '%s' has %s, under which Kafka can lose records without a trace; set it to %s%s%s"
              .formatted(topics.getFirst(), problem, expectedValue, others, ALTERNATIVE));
    }
  }

  private static String fetchSetting(Admin admin, String topic, String name)
      throws InterruptedException {
    try {
      return KafkaClients.awaitResult(KafkaClients.requestTopicSetting(admin, topic, name));
    } catch (InvalidConfigurationException e) {
      throw new KafkaException(
          "cannot read %s of topic '%s', under which Kafka can lose records without a trace; grant DescribeConfigs on it%s"
              .formatted(name, topic, ALTERNATIVE),
          e);
    }
  }
}
