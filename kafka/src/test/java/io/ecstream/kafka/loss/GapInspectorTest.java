package io.ecstream.kafka.loss;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.ecstream.kafka.KafkaClients;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.junit.jupiter.api.Test;

class GapInspectorTest {
  private static final Uuid TOPIC_ID = new Uuid(1, 2);

  /** No server can listen on port 0. */
  private static final Node LEADER = new Node(1, "localhost", 0);

  @Test
  void comparesARecordAtTheCurrentLeaderInsteadOfACachedOne() {
    AtomicBoolean hasLeader = new AtomicBoolean(true);
    Admin admin =
        Reflection.newProxy(
            Admin.class,
            (_, _, _) -> {
              if (!hasLeader.getAndSet(false)) {
                return describeTopic(Node.noNode());
              }
              // Unlike a failed fetch, an interrupted one keeps its leader in the cache.
              Thread.currentThread().interrupt();
              return describeTopic(LEADER);
            });
    var kafka = new KafkaClients(Map.of("bootstrap.servers", "localhost:0"));
    var record = new RecordFingerprint(0, Integer.MIN_VALUE);

    try (var inspector = new GapInspector(kafka, new TopicInspector(admin, "events", TOPIC_ID))) {
      assertThatThrownBy(() -> inspector.hasOtherRecord(0, record))
          .isInstanceOf(InterruptedException.class);
      assertThatThrownBy(() -> inspector.hasOtherRecord(0, record))
          .isInstanceOf(LeaderNotAvailableException.class);
    }
  }

  private static DescribeTopicsResult describeTopic(Node leader) {
    var partition = new TopicPartitionInfo(0, leader, List.of(LEADER), List.of(LEADER));
    var description = new TopicDescription("events", false, List.of(partition), Set.of(), TOPIC_ID);
    return new DescribeTopicsResult(
        null, Map.of("events", KafkaFuture.completedFuture(description))) {};
  }
}
