package io.ecstream.kafka.sharing;

import com.google.protobuf.ByteString;

/**
 * Names the producer ids of the processes that share a task.
 *
 * @param name lets an operator recognize the ids
 * @param token distinguishes the group from every other
 * @param destinationId identifies where this process writes, or is empty if that is unknown. The
 *     live members must agree on it
 */
public record GroupId(String name, long token, ByteString destinationId) {
  /** With 4 bytes per code point, an id stays within the limit of 256 bytes. */
  private static final int MAX_NAME_CODE_POINTS = 55;

  public GroupId(String name, long token) {
    this(name, token, ByteString.EMPTY);
  }

  public String getShardProducerId(int shard) {
    return createProducerId("shard", shard);
  }

  public String getMemberProducerId(int slotIndex) {
    return createProducerId("member", slotIndex);
  }

  private String createProducerId(String kind, int index) {
    int[] codePoints = name.codePoints().limit(MAX_NAME_CODE_POINTS).toArray();
    return new String(codePoints, 0, codePoints.length)
        + "/%016x/%s-".formatted(token, kind)
        + index;
  }
}
