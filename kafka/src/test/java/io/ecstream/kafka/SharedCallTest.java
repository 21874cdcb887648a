package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedCallTest {
  private final AtomicInteger callCount = new AtomicInteger();

  @Test
  void reusesOnlyACallThatStartedAfterTheGivenTime() throws InterruptedException {
    SharedCall<Integer> call = new SharedCall<>(callCount::incrementAndGet);
    long earlierNanos = takePastNanos();

    assertThat(call.fetchValue()).isEqualTo(1);
    assertThat(call.fetchValueAfter(earlierNanos)).isEqualTo(1);
    assertThat(call.fetchValueAfter(takePastNanos())).isEqualTo(2);
    assertThat(call.fetchValue()).isEqualTo(3);
  }

  @Test
  void answersATimeDuringACallWithTheNextCall() throws Exception {
    Semaphore started = new Semaphore(0);
    Semaphore answers = new Semaphore(0);
    SharedCall<Integer> call =
        new SharedCall<>(
            () -> {
              started.release();
              answers.acquire();
              return callCount.incrementAndGet();
            });
    FutureTask<Integer> first = startTask(call, takePastNanos());
    started.acquire();
    long duringFirstNanos = takePastNanos();
    FutureTask<Integer> second = startTask(call, duringFirstNanos);
    FutureTask<Integer> third = startTask(call, duringFirstNanos);

    answers.release(3);

    assertThat(first.get()).isEqualTo(1);
    assertThat(second.get()).isEqualTo(2);
    assertThat(third.get()).isEqualTo(2);
  }

  @Test
  void repeatsACallThatHasFailed() throws InterruptedException {
    SharedCall<Integer> call =
        new SharedCall<>(
            () -> {
              if (callCount.incrementAndGet() == 2) {
                throw new IllegalStateException("no answer");
              }
              return callCount.get();
            });
    assertThat(call.fetchValue()).isEqualTo(1);
    long pastNanos = takePastNanos();

    assertThatThrownBy(() -> call.fetchValueAfter(pastNanos)).hasMessage("no answer");
    assertThat(call.fetchValueAfter(pastNanos)).isEqualTo(3);
  }

  /** Returns a time that is below every later one, also on a coarse clock. */
  private static long takePastNanos() throws InterruptedException {
    long nanos = System.nanoTime();
    Thread.sleep(Duration.ofMillis(1));
    return nanos;
  }

  private static FutureTask<Integer> startTask(SharedCall<Integer> call, long pastNanos) {
    FutureTask<Integer> task = new FutureTask<>(() -> call.fetchValueAfter(pastNanos));
    Thread.startVirtualThread(task);
    return task;
  }
}
