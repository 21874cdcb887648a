package io.ecstream.kafka.loss;

import io.ecstream.kafka.KafkaClients;
import java.util.Collection;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;

/**
 * Refuses a topic that Kafka may truncate. The records that an unclean leader election removes
 * before a connector has observed their offsets leave no trace.
 */
public final class UncleanElectionCheck {
  private static final String SETTING = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
  private static final String ALTERNATIVE =
      ", or pass --allow-unclean-election to accept that risk";

  private UncleanElectionCheck() {}

  /** Throws unless every one of {@code topics} is known to have unclean elections disabled. */
  public static void checkTopics(Admin admin, Collection<String> topics)
      throws InterruptedException {
    for (String topic : topics) {
      if (Boolean.parseBoolean(fetchSetting(admin, topic))) {
        throw new KafkaException(
            "topic '%s' has %s=true, under which Kafka can lose records without a trace; set it to false%s"
                .formatted(topic, SETTING, ALTERNATIVE));
      }
    }
  }

  private static String fetchSetting(Admin admin, String topic) throws InterruptedException {
    try {
      return KafkaClients.awaitResult(KafkaClients.requestTopicSetting(admin, topic, SETTING));
    } catch (InvalidConfigurationException e) {
      throw new KafkaException(
          "cannot read %s of topic '%s', under which Kafka can lose records without a trace; grant DescribeConfigs on it%s"
              .formatted(SETTING, topic, ALTERNATIVE),
          e);
    }
  }
}
