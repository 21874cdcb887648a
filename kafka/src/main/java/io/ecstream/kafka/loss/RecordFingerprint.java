package io.ecstream.kafka.loss;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the record at {@code offset} of a partition.
 *
 * @param hash the CRC-32C of its timestamp, key and value, with the sign bit set
 */
public record RecordFingerprint(long offset, int hash) {
  /** Stands for a deleted record. A log that has one at {@code offset} again was replaced. */
  public static RecordFingerprint createDeleted(long offset) {
    return new RecordFingerprint(offset, Integer.MIN_VALUE);
  }

  public static RecordFingerprint hashRecord(ConsumerRecord<byte[], ByteBuffer> record) {
    return hashFields(
        record.offset(), record.timestamp(), Utils.wrapNullable(record.key()), record.value());
  }

  public static RecordFingerprint hashRecord(Record record) {
    return hashFields(record.offset(), record.timestamp(), record.key(), record.value());
  }

  private static RecordFingerprint hashFields(
      long offset, long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    Hasher hasher = Hashing.crc32c().newHasher().putLong(timestamp);
    if (key != null) {
      hasher.putBytes(key.duplicate());
    }
    if (value != null) {
      hasher.putBytes(value.duplicate());
    }
    return new RecordFingerprint(offset, hasher.hash().asInt() | Integer.MIN_VALUE);
  }
}
