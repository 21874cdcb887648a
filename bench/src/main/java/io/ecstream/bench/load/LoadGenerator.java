package io.ecstream.bench.load;

import io.ecstream.bench.load.RequestTarget.Acknowledgement;
import io.ecstream.bench.measure.RunClock;
import java.util.concurrent.ExecutionException;

/** Sends the events of a schedule, from this process or from others. */
public interface LoadGenerator extends AutoCloseable {
  /** Must be thread-safe. */
  interface Listener {
    void recordSend(int producer, long eventCount);

    /** A measured request was generated {@code lagNanos} after it was due. */
    default void recordSendLag(long lagNanos) {}

    void recordAcknowledgement(AcknowledgedRequest request);
  }

  /** The request of {@code eventCount} events that was acknowledged at {@code timeNanos}. */
  record AcknowledgedRequest(
      int producer, long firstSequence, int eventCount, Acknowledgement outcome, long timeNanos) {}

  /** Returns at once. {@code listener} is called until {@link #close}. */
  void startSending(RunClock clock, Listener listener);

  /** Returns false once the listener has every send; throws if sending has failed. */
  boolean isSending() throws ExecutionException;

  void throwIfFailed() throws ExecutionException;

  @Override
  void close();
}
