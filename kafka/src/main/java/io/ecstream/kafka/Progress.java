package io.ecstream.kafka;

/**
 * How far all processes of a connector have come, as sums over the partitions of its inputs.
 *
 * @param position the offsets that the connector has committed
 * @param endOffset the offsets that its inputs have reached
 */
public record Progress(long position, long endOffset) {
  public long getLag() {
    return Math.max(0, endOffset - position);
  }
}
