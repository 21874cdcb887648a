package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class BrokerProbeTest {
  private static final Node LEADER = new Node(1, "leader", 9092);

  @Test
  void namesALeaderThatDoesNotAnswer() throws Exception {
    assertExitMessage(new TimeoutException("no response"), "broker leader:9092 has not answered");
  }

  @Test
  void namesTheCauseOfAnUnverifiedOffsetInsteadOfItsLeader() throws Exception {
    assertExitMessage(new UnverifiedOffsetException("follower:9092"), "follower:9092");
  }

  private static void assertExitMessage(TimeoutException failure, String expectedPrefix)
      throws Exception {
    BrokerProbe probe = new BrokerProbe(createFailingAdmin(failure), List.of("events"));
    for (int index = 0; index < 60; index++) {
      assertThat(probe.probeBrokers(List.of())).isFalse();
    }

    assertThatThrownBy(() -> probe.probeBrokers(List.of())).hasMessageStartingWith(expectedPrefix);
  }

  private static Admin createFailingAdmin(TimeoutException failure) throws Exception {
    var partition = new TopicPartitionInfo(0, LEADER, List.of(LEADER), List.of(LEADER));
    var description = new TopicDescription("events", false, List.of(partition));
    var outcome = new KafkaFutureImpl<ListOffsetsResultInfo>();
    outcome.completeExceptionally(failure);
    var clusterConstructor = DescribeClusterResult.class.getDeclaredConstructors()[0];
    clusterConstructor.setAccessible(true);
    Map<String, Object> resultsByMethod =
        Map.of(
            "describeCluster",
            clusterConstructor.newInstance(
                KafkaFuture.completedFuture(List.of(LEADER)), null, null, null),
            "describeTopics",
            new DescribeTopicsResult(
                null, Map.of("events", KafkaFuture.completedFuture(description))) {},
            "listOffsets",
            new ListOffsetsResult(
                Map.of(new TopicPartition("events", 0), outcome.thenApply(end -> end))));
    return Reflection.newProxy(
        Admin.class, (_, method, _) -> resultsByMethod.get(method.getName()));
  }
}
