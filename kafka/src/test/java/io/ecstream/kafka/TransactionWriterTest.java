package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class TransactionWriterTest {
  private static final String PREFIX = "Unhandled error in EndTxnResponse: ";

  @Test
  void recognizesACommitThatIsConcurrentWithItsFencing() {
    KafkaException failure =
        new KafkaException(
            PREFIX + "The server experienced an unexpected error when processing the request.");

    assertThat(TransactionWriter.isFencing(failure)).isTrue();
    assertThat(TransactionWriter.isFencing(new KafkaException("dead letters", failure))).isTrue();
  }

  @Test
  void rejectsAnotherFailureOfACommit() {
    KafkaException failure = new KafkaException(PREFIX + "The version of API is not supported.");

    assertThat(TransactionWriter.isFencing(failure)).isFalse();
  }
}
