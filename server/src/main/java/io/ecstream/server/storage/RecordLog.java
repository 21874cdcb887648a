package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A durable, unordered collection of immutable checksummed records. All methods and callbacks run
 * on the role thread, and a callback never runs inside the call that registered it.
 *
 * <p>The log does not know which records should exist. Its owner compares the recovered records
 * with the committed metadata: a missing record that was committed is damage, which the owner
 * repairs from another node; any other is a torn write.
 */
public interface RecordLog {
  int MAX_KEY_BYTES = 512;
  int MAX_VALUE_BYTES = 32 << 20;

  /** A handle to one synced record. */
  interface StoredRecord {
    ByteString getKey();

    int getValueBytes();

    /**
     * Returns false while the next start may not find this record, although a read succeeds. It is
     * then no copy, and its owner replaces it.
     */
    boolean isRecoverable();
  }

  /** The arguments of {@link #read}. */
  record Read(StoredRecord record, Consumer<Optional<ByteString>> completion) {}

  /**
   * Returns, once, every intact record found at start-up, all of them synced. Released records may
   * be among them, and a key may occur more than once.
   */
  List<StoredRecord> takeRecoveredRecords();

  /**
   * Appends a record. Appends complete in any order; the caller bounds the bytes in flight.
   *
   * @param completion receives the record once it is synced, or empty if the disk is full or a
   *     write or sync failed. A failed record may still be recovered later.
   */
  void append(ByteString key, ByteString value, Consumer<Optional<StoredRecord>> completion);

  /**
   * Reads a record that is not yet released. Releasing it during the read is allowed.
   *
   * @param completion receives the value, or empty if it is damaged or unreadable. A later read may
   *     succeed, so release the record only after its replacement is synced.
   */
  void read(StoredRecord record, Consumer<Optional<ByteString>> completion);

  /** Like {@link #read} for each element, but cheaper if they are in the order of their appends. */
  default void readAll(List<Read> reads) {
    reads.forEach(read -> read(read.record(), read.completion()));
  }

  /** Allows the space of {@code record} to be reused. Called at most once per record. */
  void release(StoredRecord record);

  /** Returns false while appends are expected to fail. Becomes true again without any append. */
  boolean isWritable();

  /** Does background work, such as preparing segments. The role calls it on every poll. */
  void poll();
}
