package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** A restore discards events, so these cases share their cluster with no others. */
class ImportRestoreTest extends KafkaTestBase {
  @Nested
  class ImportRestore extends ImportRestoreCases {}
}
