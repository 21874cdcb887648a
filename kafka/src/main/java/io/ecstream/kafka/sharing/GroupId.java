package io.ecstream.kafka.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Names the producer ids of the processes that share a task.
 *
 * @param name lets an operator recognize the ids
 * @param token distinguishes the group from every other
 */
public record GroupId(String name, long token) {
  /** With 4 bytes per code point, an id stays within the limit of 256 bytes. */
  private static final int MAX_NAME_CODE_POINTS = 55;

  /** Returns the id whose token is the hash of {@code identity}. */
  public static GroupId deriveId(String name, String identity) {
    return new GroupId(name, Hashing.farmHashFingerprint64().hashString(identity, UTF_8).asLong());
  }

  public String getShardProducerId(int shard) {
    return createProducerId("shard-" + shard);
  }

  public String getMemberProducerId(int slotIndex) {
    return createProducerId("member-" + slotIndex);
  }

  /** {@code suffix} has at most 18 ASCII characters. */
  public String createProducerId(String suffix) {
    int[] codePoints = name.codePoints().limit(MAX_NAME_CODE_POINTS).toArray();
    return new String(codePoints, 0, codePoints.length) + "/%016x/%s".formatted(token, suffix);
  }
}
