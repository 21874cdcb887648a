package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** Has a cluster of its own. */
class AuditTest extends KafkaTestBase {
  @Nested
  class Audit extends AuditCases {}
}
