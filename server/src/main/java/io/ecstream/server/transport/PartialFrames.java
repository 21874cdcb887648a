package io.ecstream.server.transport;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the bytes of the frames that the connections of one loop are reading. A new frame evicts
 * the oldest ones, so a sender that stops within a frame blocks no other. Not thread-safe.
 */
final class PartialFrames {
  private final long maxBytes;
  private final LinkedHashMap<FrameDecoder, Integer> bytesByDecoder = new LinkedHashMap<>();
  private long totalBytes;

  PartialFrames(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Counts the frame that {@code decoder} starts. One above the bound evicts all others. */
  void addFrame(FrameDecoder decoder, int frameBytes) {
    totalBytes += frameBytes;
    while (totalBytes > maxBytes && !bytesByDecoder.isEmpty()) {
      Map.Entry<FrameDecoder, Integer> oldest = bytesByDecoder.pollFirstEntry();
      totalBytes -= oldest.getValue();
      oldest.getKey().discardFrame();
    }
    bytesByDecoder.put(decoder, frameBytes);
  }

  /** Does nothing if {@code decoder} has no frame, or if that was evicted. */
  void removeFrame(FrameDecoder decoder) {
    Integer frameBytes = bytesByDecoder.isEmpty() ? null : bytesByDecoder.remove(decoder);
    totalBytes -= frameBytes == null ? 0 : frameBytes;
  }
}
