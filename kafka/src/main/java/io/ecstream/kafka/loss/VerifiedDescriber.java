package io.ecstream.kafka.loss;

import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Describes a topic at any broker, and verifies its id at the partitions' leaders, since that
 * broker can have old metadata. For one thread at a time.
 *
 * <p>A description by name takes two round trips, and the leaders a third. While the id and the
 * leaders are those of the last description, one round trip confirms both.
 */
final class VerifiedDescriber {
  private final Admin admin;
  private final BrokerPoller poller;
  private final String topic;
  private @Nullable TopicDescription lastDescription;

  VerifiedDescriber(Admin admin, BrokerPoller poller, String topic) {
    this.admin = admin;
    this.poller = poller;
    this.topic = topic;
  }

  TopicDescription describeTopic() throws InterruptedException {
    TopicDescription previous = lastDescription;
    Optional<TopicDescription> confirmed =
        previous == null ? Optional.empty() : confirmDescription(previous);
    lastDescription = confirmed.isPresent() ? confirmed.get() : describeByName();
    return lastDescription;
  }

  private TopicDescription describeByName() throws InterruptedException {
    TopicDescription description = KafkaClients.describeTopic(admin, topic);
    if (!hasSameIdAtLeaders(description)) {
      throw TopicInspector.createRecreationException(topic);
    }
    return description;
  }

  /** Returns the current description, if it has the id and the leaders of {@code previous}. */
  private Optional<TopicDescription> confirmDescription(TopicDescription previous)
      throws InterruptedException {
    var response =
        admin.describeTopics(TopicCollection.ofTopicIds(List.of(previous.topicId()))).allTopicIds();
    if (!hasSameIdAtLeaders(previous)) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(KafkaClients.awaitResult(response).get(previous.topicId()))
          .filter(
              current ->
                  KafkaClients.findLeaders(current).equals(KafkaClients.findLeaders(previous)));
    } catch (TimeoutException e) {
      throw KafkaClients.createUnreachableException(e);
    } catch (KafkaException _) {
      // By id, Kafka reports a deleted, a replaced and a forbidden topic alike.
      return Optional.empty();
    }
  }

  private boolean hasSameIdAtLeaders(TopicDescription description) throws InterruptedException {
    return poller.fetchTopicIds(KafkaClients.findLeaders(description).values(), topic).stream()
        .allMatch(description.topicId()::equals);
  }
}
