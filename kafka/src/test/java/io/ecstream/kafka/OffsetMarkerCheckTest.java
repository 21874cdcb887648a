package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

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
}
