package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedCallTest {
  @Test
  void returnsAlthoughTheFirstAttemptsNeverEnd() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();

    HedgedCall.awaitFirstOutcome(
        () ->
            attemptCount.incrementAndGet() < 3
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(true),
        Duration.ofMillis(1));

    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void throwsTheFailureOfAnAttempt() {
    TimeoutException failure = new TimeoutException("no broker");

    assertThatThrownBy(
            () ->
                HedgedCall.awaitFirstOutcome(
                    () -> CompletableFuture.failedFuture(failure), Duration.ofMillis(1)))
        .isSameAs(failure);
  }
}
