package io.ecstream.kafka.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class CopiedRangeTest {
  private final OffsetAndMetadata stored =
      CopiedRange.EMPTY
          .extendTo(5, createRecord(5, 1))
          .extendTo(5, createRecord(9, 2))
          .encodeOffset(7);

  @Test
  void containsOnlyTheCopiedOffsets() {
    CopiedRange range = CopiedRange.decodeOffset(stored, 7);

    assertThat(range.containsRecord(createRecord(4, 1))).isFalse();
    assertThat(range.containsRecord(createRecord(5, 1))).isTrue();
    assertThat(range.containsRecord(createRecord(9, 2))).isTrue();
    assertThat(range.containsRecord(createRecord(10, 2))).isFalse();
  }

  @Test
  void containsNoRecordThatReusesAnOffsetAfterATruncation() {
    CopiedRange range = CopiedRange.decodeOffset(stored, 7);

    assertThat(range.containsRecord(createRecord(6, 3))).isFalse();
    assertThat(range.extendTo(6, createRecord(6, 3)).containsRecord(createRecord(7, 3))).isFalse();
  }

  @Test
  void containsNoRecordUnderAnotherJob() {
    assertThat(CopiedRange.decodeOffset(stored, 8).containsRecord(createRecord(6, 1))).isFalse();
  }

  private static ConsumerRecord<String, String> createRecord(long offset, int leaderEpoch) {
    return new ConsumerRecord<>(
        "events",
        0,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        "",
        "",
        new RecordHeaders(),
        Optional.of(leaderEpoch));
  }
}
