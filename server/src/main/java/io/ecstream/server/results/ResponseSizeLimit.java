package io.ecstream.server.results;

/**
 * The size at which a Subscribe call's response ends. It starts small and grows with each response,
 * because a client's timeout follows the transfer times of whole responses
 * (journal/bugs/clients/subscriber-first-response-too-large.md).
 */
final class ResponseSizeLimit {
  /** Takes 1 s at 256 kbit/s, which is half of a client's first timeout. */
  private static final int INITIAL_BYTES = 32 << 10;

  private final int finalBytes;
  private int maxBytes = INITIAL_BYTES;

  ResponseSizeLimit(int finalBytes) {
    this.finalBytes = finalBytes;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  /** Call for each response that has results. */
  void recordResponse() {
    maxBytes = Math.min(maxBytes * 3 / 2, finalBytes);
  }
}
