package io.ecstream.kafka;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A remote read that answers all threads that were waiting when it started. Thread-safe. */
public final class SharedCall<T> {
  public interface Call<T> {
    T fetchValue() throws InterruptedException;
  }

  private final Call<T> call;
  private final Lock lock = new ReentrantLock(true);
  private final AtomicLong startedCount = new AtomicLong();
  private long resultNumber;
  private @Nullable T result;

  public SharedCall(Call<T> call) {
    this.call = call;
  }

  /** Returns the result of a call that started after this method did. */
  public T fetchValue() throws InterruptedException {
    long earlierCount = startedCount.get();
    lock.lockInterruptibly();
    try {
      if (resultNumber <= earlierCount) {
        long callNumber = startedCount.incrementAndGet();
        result = call.fetchValue();
        resultNumber = callNumber;
      }
      return Objects.requireNonNull(result);
    } finally {
      lock.unlock();
    }
  }
}
