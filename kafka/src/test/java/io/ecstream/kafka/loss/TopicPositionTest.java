package io.ecstream.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicPositionTest {
  private static final Uuid TOPIC_ID = new Uuid(1, 2);
  private static final String TOPIC_ID_HEX = "00000000000000010000000000000002";

  private final TopicPosition position = new TopicPosition(TOPIC_ID);

  @Test
  void migratesACursorOfFormat2() {
    assertThat(
            position.loadCursor(
                ByteString.fromHex("02" + TOPIC_ID_HEX + "0000000000000007" + "000000000000012c")))
        .isTrue();
    position.setNextOffset(0, new OffsetAndMetadata(8, Optional.of(0), ""));

    assertThat(position.getNextOffset(1)).isEqualTo(new OffsetAndMetadata(300));
    assertThat(position.toCursor())
        .isEqualTo(ByteString.fromHex("05" + TOPIC_ID_HEX + "02" + "0801" + "ac0200"));
  }

  @Test
  void failsAtACursorOfAnUnknownVersion() {
    assertThatThrownBy(() -> position.loadCursor(ByteString.fromHex("ff" + TOPIC_ID_HEX + "00")))
        .hasMessageContaining("format version 255");
  }

  @Test
  void rejectsTheCursorOfAnotherTopic() {
    assertThat(position.loadCursor(new TopicPosition(new Uuid(1, 3)).toCursor())).isFalse();
    assertThat(position.loadCursor(ByteString.EMPTY)).isFalse();
  }

  @Test
  void fitsTheMostPartitionsIntoACursor() {
    OffsetAndMetadata next = new OffsetAndMetadata((1L << 42) - 1, Optional.of(16_382), "");
    fillPartitions(next);
    TopicPosition loaded = new TopicPosition(TOPIC_ID);

    assertThat(position.toCursor().size()).isLessThanOrEqualTo(Producer.MAX_CURSOR_BYTES);
    assertThat(loaded.loadCursor(position.toCursor())).isTrue();
    assertThat(loaded.getNextOffset(499)).isEqualTo(next);
  }

  @Test
  void storesEveryBacklogEndOfAShard() {
    fillPartitions(createOffset((1L << 42) - 1, 16_382));
    TopicPosition loaded = new TopicPosition(TOPIC_ID);

    position.retainShard(3);

    assertThat(loaded.loadCursor(position.toCursor())).isTrue();
    for (int partition = 3; partition < TopicPosition.MAX_PARTITION_COUNT; partition += 8) {
      assertThat(loaded.getNextOffset(partition)).isEqualTo(createOffset((1L << 42) - 1, 16_382));
      assertThat(loaded.getBacklogEnd(partition)).isEqualTo(createOffset(Long.MAX_VALUE, 20_000));
    }
  }

  @Test
  void storesEveryLastRecordOfAShardUntilItIsTruncated() {
    OffsetAndMetadata next = TopicPosition.markAsRead(createOffset((1L << 42) - 1, 16_382));
    RecordFingerprint last = new RecordFingerprint(next.offset() - 1, Integer.MIN_VALUE);
    fillPartitions(next);
    position.retainShard(3);
    for (int partition = 3; partition < TopicPosition.MAX_PARTITION_COUNT; partition += 8) {
      position.setLastRecord(partition, last);
    }
    position.setNextOffset(3, createOffset(last.offset(), 1));
    TopicPosition loaded = new TopicPosition(TOPIC_ID);

    assertThat(loaded.loadCursor(position.toCursor())).isTrue();
    assertThat(loaded.getLastRecord(3)).isNull();
    assertThat(loaded.getLastRecord(499)).isEqualTo(last);
    assertThat(loaded.getNextOffset(499)).isEqualTo(next);
  }

  @Test
  void failsIfTheCursorDoesNotFit() {
    fillPartitions(new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(1), ""));

    assertThatThrownBy(position::toCursor).hasMessageContaining("exceed a cursor of 4096 bytes");
  }

  @Test
  void storesABacklogEndUntilARecordOfItsEpochReachesIt() {
    for (int partition = 0; partition < 3; partition++) {
      position.addPartition(0);
      position.setBacklogEnd(partition, createOffset(9, 4));
    }
    position.setNextOffset(0, createOffset(8, 4));
    position.setNextOffset(1, createOffset(9, 4));
    position.setNextOffset(2, createOffset(9, 5));
    TopicPosition loaded = new TopicPosition(TOPIC_ID);

    assertThat(loaded.loadCursor(position.toCursor())).isTrue();
    assertThat(loaded.getBacklogEnd(0)).isEqualTo(createOffset(9, 4));
    assertThat(loaded.getBacklogEnd(1)).isNull();
    assertThat(loaded.getBacklogEnd(2)).isEqualTo(createOffset(9, 4));
  }

  private static OffsetAndMetadata createOffset(long offset, int epoch) {
    return new OffsetAndMetadata(offset, Optional.of(epoch), "");
  }

  private void fillPartitions(OffsetAndMetadata next) {
    for (int partition = 0; partition < TopicPosition.MAX_PARTITION_COUNT; partition++) {
      position.addPartition(0);
      position.setNextOffset(partition, next);
      position.setBacklogEnd(partition, createOffset(Long.MAX_VALUE, 20_000));
    }
  }
}
