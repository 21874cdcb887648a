package io.ecstream.server.results;

/**
 * The size at which a Subscribe call's response ends. It starts small and grows with each response,
 * because a client's timeout follows the transfer times of whole responses
 * (journal/bugs/clients/subscriber-first-response-too-large.md).
 *
 * <p>A call gets about one response per two iterations of the role thread, which take longer the
 * more the sink scores. So the limit grows beyond {@code finalBytes} while the sink, and not the
 * subscriber or its link, limits a lagging call
 * (journal/bugs/latency/overload-starves-lagging-subscriber.md).
 */
final class ResponseSizeLimit {
  /** Takes 1 s at 256 kbit/s, which is half of a client's first timeout. */
  private static final int INITIAL_BYTES = 32 << 10;

  /** The role thread must also notice that a call is ready, so a fast subscriber takes up to 2. */
  private static final int MAX_WAIT_PER_PREPARATION_TIME = 4;

  private final int finalBytes;
  private final int catchUpBytes;
  private int maxBytes = INITIAL_BYTES;
  private long startNanos;
  private long sendNanos;
  private boolean isCatchingUp;

  ResponseSizeLimit(int finalBytes) {
    this(finalBytes, finalBytes);
  }

  /** {@code catchUpBytes} replaces {@code finalBytes} while the sink limits a lagging call. */
  ResponseSizeLimit(int finalBytes, int catchUpBytes) {
    this.finalBytes = finalBytes;
    this.catchUpBytes = catchUpBytes;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  /** Call before each read. The call's memory budget allows {@code allowedBytes}. */
  void startResponse(int allowedBytes, long nowNanos) {
    isCatchingUp &= nowNanos - sendNanos < MAX_WAIT_PER_PREPARATION_TIME * (sendNanos - startNanos);
    startNanos = nowNanos;
    maxBytes = Math.min(maxBytes, isCatchingUp ? Math.max(finalBytes, allowedBytes) : finalBytes);
  }

  /** Call for each response that has results. */
  void recordResponse() {
    maxBytes = Math.min(maxBytes * 3 / 2, catchUpBytes);
  }

  /** Follows {@link #startResponse}, whose read has selected {@code selectedBytes}. */
  void recordResponse(long selectedBytes, long nowNanos) {
    isCatchingUp = selectedBytes >= maxBytes;
    sendNanos = nowNanos;
    recordResponse();
  }
}
