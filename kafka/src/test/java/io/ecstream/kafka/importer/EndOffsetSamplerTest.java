package io.ecstream.kafka.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.kafka.importer.EndOffsetSampler.Sample;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EndOffsetSamplerTest {
  @Test
  void keepsTheLastEndOfEachLeaderEpochWhileNoneIsTaken() throws InterruptedException {
    Iterator<CompletableFuture<Map<Integer, OffsetAndMetadata>>> responses =
        List.<CompletableFuture<Map<Integer, OffsetAndMetadata>>>of(
                CompletableFuture.completedFuture(Map.of(3, createEnd(50, 0))),
                CompletableFuture.completedFuture(Map.of(3, createEnd(100, 0))),
                CompletableFuture.failedFuture(new TimeoutException()),
                CompletableFuture.completedFuture(Map.of(3, createEnd(70, 1))),
                new CompletableFuture<>())
            .iterator();
    CountDownLatch requests = new CountDownLatch(5);

    try (EndOffsetSampler sampler =
        new EndOffsetSampler(
            () -> {
              requests.countDown();
              return responses.next();
            },
            Duration.ZERO)) {
      requests.await();

      assertThat(sampler.takeSamples())
          .containsExactly(new Sample(3, createEnd(100, 0)), new Sample(3, createEnd(70, 1)));
      assertThat(sampler.takeSamples()).isEmpty();
    }
  }

  private static OffsetAndMetadata createEnd(long offset, int epoch) {
    return new OffsetAndMetadata(offset, Optional.of(epoch), "");
  }
}
