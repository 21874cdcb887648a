package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.junit.jupiter.api.Test;

class TransactionalProducerTest {
  @Test
  void reportsARecoverableFailureAsAFencing() throws IOException {
    for (KafkaException cause :
        List.of(
            new KafkaException("an unexpected error code"),
            new InvalidTxnStateException("state"),
            new InvalidPidMappingException("expiry"),
            new TransactionAbortableException("abortable"))) {
      for (KafkaException failure : List.of(cause, new KafkaException("error state", cause))) {
        assertThat(convertFailure(failure))
            .isInstanceOf(ProducerFencedException.class)
            .hasCause(failure)
            .matches(TransactionalProducer::isFencing)
            .matches(
                fencing ->
                    TransactionalProducer.isFencing(new KafkaException("dead letters", fencing)));
      }
    }
  }

  @Test
  void keepsAFailureThatANewProducerWouldHaveToo() throws IOException {
    for (KafkaException cause :
        List.of(
            new TopicAuthorizationException("denied"),
            new RecordTooLargeException("size"),
            new UnsupportedVersionException("version"),
            new TransactionAbortableException("retries", new TimeoutException("timeout")))) {
      for (KafkaException failure : List.of(cause, new KafkaException("error state", cause))) {
        assertThat(convertFailure(failure)).isSameAs(failure);
        assertThat(TransactionalProducer.isFencing(failure)).isFalse();
      }
    }
  }

  private static KafkaException convertFailure(KafkaException failure) throws IOException {
    try (var server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      var producer =
          new TransactionalProducer(
              Map.of(
                  "bootstrap.servers",
                  "127.0.0.1:" + server.getLocalPort(),
                  "transactional.id",
                  "test"),
              ConcurrentHashMultiset.create());
      try {
        return producer.convertFailure(failure);
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }
}
