package io.ecstream.kafka;

import org.jspecify.annotations.Nullable;

/** A remote read that runs once at a time, and answers all threads that it can. Thread-safe. */
public final class SharedCall<T> {
  public interface Call<T> {
    T fetchValue() throws InterruptedException;
  }

  private record Result<T>(T value, long startNanos) {}

  private final Call<T> call;
  private @Nullable Result<T> lastResult;
  private boolean isRunning;

  public SharedCall(Call<T> call) {
    this.call = call;
  }

  /** Returns the result of a call that started after this method did. */
  public T fetchValue() throws InterruptedException {
    return fetchValueAfter(System.nanoTime());
  }

  /**
   * Returns the result of a call that started after {@code pastNanos}, an earlier value of {@link
   * System#nanoTime}. A failure reaches only the thread that made the call.
   */
  public T fetchValueAfter(long pastNanos) throws InterruptedException {
    Result<T> result = awaitResultOrTurn(pastNanos);
    if (result == null) {
      try {
        long startNanos = System.nanoTime();
        result = new Result<>(call.fetchValue(), startNanos);
      } finally {
        endCall(result);
      }
    }
    return result.value;
  }

  /** Returns null if this thread must make the next call. */
  private synchronized @Nullable Result<T> awaitResultOrTurn(long pastNanos)
      throws InterruptedException {
    while (lastResult == null || lastResult.startNanos - pastNanos <= 0) {
      if (!isRunning) {
        isRunning = true;
        return null;
      }
      wait();
    }
    return lastResult;
  }

  private synchronized void endCall(@Nullable Result<T> result) {
    if (result != null) {
      lastResult = result;
    }
    isRunning = false;
    notifyAll();
  }
}
