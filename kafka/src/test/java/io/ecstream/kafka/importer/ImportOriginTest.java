package io.ecstream.kafka.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import io.ecstream.kafka.loss.TopicPosition;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ImportOriginTest {
  private static final Uuid TOPIC_ID = new Uuid(1, 2);
  private static final String TOPIC_ID_HEX = "00000000000000010000000000000002";

  private final TopicPosition position = new TopicPosition(TOPIC_ID);

  @Test
  void hasTheDocumentedLayout() {
    position.addPartition(7);
    ByteString cursor =
        ByteString.fromHex(
            "02%sfffffffffffffff5000000000000000305%s010700".formatted(TOPIC_ID_HEX, TOPIC_ID_HEX));

    assertThat(ImportOrigin.createAt(3, position).toCursor()).isEqualTo(cursor);
    assertThat(ImportOrigin.parseCursor(cursor))
        .hasValue(new ImportOrigin(3, 3, position.toCursor()));
  }

  @Test
  void keepsTheLetterTokenThroughEveryMove() {
    position.addPartition(7);
    ImportOrigin moved =
        ImportOrigin.createAt(3, position).createMoved("a", position).createMoved("b", position);

    assertThat(moved.letterToken()).isEqualTo(3);
    assertThat(ImportOrigin.parseCursor(moved.toCursor())).hasValue(moved);
  }

  /** Release 0.3.0 has the same reader of format 2. */
  @Test
  void failsAReaderOfFormat2() {
    position.addPartition(0);
    ByteString cursor = ImportOrigin.createAt(3, position).toCursor();

    assertThatThrownBy(() -> new TopicPosition(TOPIC_ID).loadCursor(cursor))
        .hasMessageContaining("negative offset");
  }

  @Test
  void isDistinctFromEarlierAndLaterFormats() {
    String offsets = "0000000000000000".repeat(3);
    assertThat(ImportOrigin.parseCursor(ByteString.fromHex("02" + TOPIC_ID_HEX + offsets)))
        .isEmpty();
    ByteString later = ByteString.fromHex("02" + TOPIC_ID_HEX + "fffffffffffffff0" + offsets);
    assertThatThrownBy(() -> ImportOrigin.parseCursor(later)).hasMessageContaining("version 16");
  }

  @Test
  void holdsTheGreatestPosition() {
    for (int partition = 0; partition < TopicPosition.MAX_PARTITION_COUNT; partition++) {
      position.addPartition(0);
      position.setNextOffset(
          partition, new OffsetAndMetadata((1L << 42) - 2, Optional.of(16_382), ""));
      position.setBacklogEnd(
          partition, new OffsetAndMetadata((1L << 42) - 1, Optional.of(16_382), ""));
    }

    assertThat(ImportOrigin.createAt(3, position).toCursor().size())
        .isLessThanOrEqualTo(Producer.MAX_CURSOR_BYTES);
  }
}
