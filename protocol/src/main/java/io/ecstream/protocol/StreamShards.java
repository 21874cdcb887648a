package io.ecstream.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Assigns streams to the shards of a subscription, as Kafka's default partitioner assigns keys to
 * partitions. Stored positions depend on it, so it must not change. docs/reference/shards.md has
 * test vectors.
 */
public final class StreamShards {
  public static final int MAX_SHARD_COUNT = 256;

  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private StreamShards() {}

  /** Returns the shard of the stream whose UTF-8 is the first {@code length} of {@code bytes}. */
  public static int computeShard(byte[] bytes, int length, int shardCount) {
    return hashStream(bytes, length) % shardCount;
  }

  /** Returns the low 31 bits of the 32-bit MurmurHash2 of the first {@code length} bytes. */
  public static int hashStream(byte[] bytes, int length) {
    int hash = SEED ^ length;
    int index = 0;
    for (; index + Integer.BYTES <= length; index += Integer.BYTES) {
      int word = (int) WORDS.get(bytes, index) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (index < length) {
      for (int shift = 0; index < length; index++, shift += Byte.SIZE) {
        hash ^= Byte.toUnsignedInt(bytes[index]) << shift;
      }
      hash *= MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return (hash ^ (hash >>> 15)) & Integer.MAX_VALUE;
  }
}
