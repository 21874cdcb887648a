package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicInspector;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Stops an export whose topic is compacted, since the results of a stream have the same key. */
final class CompactionCheck {
  private final Admin admin;
  private final String topic;
  private long requestNanos = System.nanoTime();
  private @Nullable Future<String> policyRequest;

  CompactionCheck(Admin admin, String topic) {
    this.admin = admin;
    this.topic = topic;
  }

  void checkTopic() throws InterruptedException {
    checkPolicy(KafkaClients.fetchCleanupPolicy(admin, topic));
  }

  /** Never waits. It ignores a failed request, because the connection probe reports an outage. */
  void checkTopicPeriodically() {
    if (policyRequest == null) {
      if (System.nanoTime() - requestNanos > TopicInspector.REFRESH_INTERVAL.toNanos()) {
        policyRequest = KafkaClients.requestCleanupPolicy(admin, topic);
        requestNanos = System.nanoTime();
      }
    } else if (policyRequest.isDone()) {
      if (policyRequest.state() == Future.State.SUCCESS) {
        checkPolicy(policyRequest.resultNow());
      }
      policyRequest = null;
    }
  }

  private void checkPolicy(String policy) {
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new KafkaException(
          "topic '%s' has cleanup.policy=%s, under which Kafka keeps only the last result of each stream; set cleanup.policy=delete"
              .formatted(topic, policy));
    }
  }
}
