package io.ecstream.server.tables;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.TableSnapshot;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.TablePart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Divides a serialized table into the parts that a record or a message holds. The key of a record
 * is its {@link TablePart} without the content.
 */
public final class TableParts {
  /** Four records fill a segment. */
  static final int MAX_PART_BYTES = 500 << 10;

  private static final int MIN_PART_BYTES = 256;
  private static final int PARTS_PER_QUEUE = 64;

  private TableParts() {}

  /** Returns the key and the value of each record of a table. */
  public static List<Map.Entry<ByteString, ByteString>> listRecords(long id, ByteString snapshot) {
    return listRecords(id, snapshot, MAX_PART_BYTES);
  }

  static List<Map.Entry<ByteString, ByteString>> listRecords(
      long id, ByteString snapshot, int partBytes) {
    List<Map.Entry<ByteString, ByteString>> records = new ArrayList<>();
    for (int offset = 0; offset < snapshot.size(); offset += partBytes) {
      TablePart.Builder part = createPart(id, snapshot, offset, partBytes);
      ByteString content = part.getContent();
      records.add(Map.entry(part.clearContent().build().toByteString(), content));
    }
    return records;
  }

  /** {@code offset} is at most the size of {@code bytes}. */
  static TablePart.Builder createPart(long id, ByteString bytes, int offset, int partBytes) {
    return TablePart.newBuilder()
        .setId(id)
        .setOffset(offset)
        .setTotalBytes(bytes.size())
        .setContent(bytes.substring(offset, Math.min(bytes.size(), offset + partBytes)));
  }

  static int selectPartBytes(Environment environment) {
    return Math.clamp(
        environment.getMaxQueueBytes() / PARTS_PER_QUEUE, MIN_PART_BYTES, MAX_PART_BYTES);
  }

  /** Returns whether {@code snapshot} is that of the table {@code id}. Takes up to 20 ms. */
  public static boolean isSnapshotOf(long id, ByteString snapshot) {
    try {
      return TableSnapshot.computeReference(snapshot.asReadOnlyByteBuffer()).id() == id;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
