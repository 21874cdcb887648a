package io.ecstream.kafka.join;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The records that hold the {@link LegacyEntry} list of one id, for one operation. The id's own
 * record has the newest page, and lists the earlier pages. docs/internals/formats.md has the
 * layout.
 */
final class LegacyPages {
  /** Keeps a page, with stream names of up to 1,024 bytes, within Kafka's 1 MB per record. */
  static final int PAGE_ENTRY_COUNT = 900;

  private static final byte PAGE_LIST_FORMAT = 4;
  private static final byte[] PAGE_KEY_PREFIX = {(byte) 0xfe};

  private final JoinState state;
  private final ByteString idKey;

  /** The arrival time of the last entry of each earlier page, in ascending order. */
  private final List<Long> pageEnds = new ArrayList<>();

  private final byte[] newestPage;

  /** {@code record} is the stored value of {@code idKey}, and empty if there is none. */
  LegacyPages(JoinState state, ByteString idKey, byte[] record) {
    this.state = state;
    this.idKey = idKey;
    ByteBuffer input = ByteBuffer.wrap(record);
    if (input.hasRemaining() && input.get(0) == PAGE_LIST_FORMAT) {
      for (int remaining = input.position(1).getInt(); remaining > 0; remaining--) {
        pageEnds.add(input.getLong());
      }
    }
    this.newestPage = ByteString.copyFrom(input).toByteArray();
  }

  void appendEntry(byte[] entry) {
    List<LegacyEntry> entries = decodePage(newestPage);
    boolean isFull = entries.size() >= PAGE_ENTRY_COUNT;
    if (isFull) {
      pageEnds.add(entries.getLast().arrivalNanos());
      state.writeRecord(createPageKey(pageEnds.getLast()), newestPage);
    }
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    if (!pageEnds.isEmpty()) {
      output.writeByte(PAGE_LIST_FORMAT);
      output.writeInt(pageEnds.size());
      pageEnds.forEach(output::writeLong);
    }
    output.write(isFull ? entry : Bytes.concat(newestPage, entry));
    state.writeRecord(idKey, output.toByteArray());
  }

  /** Returns all entries, and deletes the earlier pages. The caller replaces the id's record. */
  List<LegacyEntry> takeEntries() {
    List<LegacyEntry> entries = new ArrayList<>();
    for (long pageEnd : pageEnds) {
      ByteString key = createPageKey(pageEnd);
      entries.addAll(decodePage(Objects.requireNonNull(state.readRecord(key))));
      state.writeRecord(key, null);
    }
    entries.addAll(decodePage(newestPage));
    return entries;
  }

  private static List<LegacyEntry> decodePage(byte[] page) {
    List<LegacyEntry> entries = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(page); input.hasRemaining(); ) {
      entries.add(LegacyEntry.readEntry(input));
    }
    return entries;
  }

  private static ByteString createPageKey(long pageEnd) {
    return ByteString.copyFrom(Bytes.concat(PAGE_KEY_PREFIX, Longs.toByteArray(pageEnd)));
  }
}
