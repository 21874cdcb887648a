package io.ecstream.kafka.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.internals.CoordinatorKey;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OffsetMarkerCheckTest {
  /** The join's permissions cover the groups that start with its application id. */
  @Test
  void computesASentinelGroupIdWithThePrefixAndTheHashCodeOfTheGroup() {
    for (int index = 0; index < 10_000; index++) {
      String groupId = "ecstream-join-" + Integer.toHexString(index * 0x9e3779b9);
      String transactionalId = groupId + "-" + index;

      assertThat(OffsetMarkerCheck.computeSentinelGroupId(groupId, transactionalId))
          .matches(transactionalId + ":marker-[A-_]{7}")
          .hasSameHashCodeAs(groupId);
    }
  }

  @Test
  void distinguishesAnUnstableOffsetFromAnotherErrorOfThePartition() throws Exception {
    assertThat(createCheck(_ -> true).hasPendingOffsets("join-1")).isFalse();
    assertThat(createCheck(requiresStable -> !requiresStable).hasPendingOffsets("join-1")).isTrue();
    assertThatThrownBy(() -> createCheck(_ -> false).hasPendingOffsets("join-1"))
        .hasMessageContaining("returns an error for the offset of join-inputs-0");
  }

  /** {@code listsPartition} gets whether the request requires a stable offset. */
  private static OffsetMarkerCheck createCheck(Predicate<Boolean> listsPartition) throws Exception {
    var constructor = ListConsumerGroupOffsetsResult.class.getDeclaredConstructor(Map.class);
    constructor.setAccessible(true);
    Admin admin =
        Reflection.newProxy(
            Admin.class,
            (_, _, arguments) -> {
              boolean requiresStable =
                  ((ListConsumerGroupOffsetsOptions) arguments[1]).requireStable();
              Map<TopicPartition, OffsetAndMetadata> offsets =
                  listsPartition.test(requiresStable)
                      ? Map.of(new TopicPartition("join-inputs", 0), new OffsetAndMetadata(0))
                      : Map.of();
              return constructor.newInstance(
                  Map.of(
                      CoordinatorKey.byGroupId("sentinel"), KafkaFuture.completedFuture(offsets)));
            });
    return new OffsetMarkerCheck(admin, "join");
  }
}
