package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** These cases wait for Kafka's timeouts, so they run in parallel with {@link KafkaCommandTest}. */
class KafkaBrokerFaultTest extends KafkaTestBase {
  @Nested
  class LostMarker extends LostMarkerCases {}

  @Nested
  class ExpiredTransactionalId extends ExpiredTransactionalIdCases {}

  @Nested
  class BootstrapFailure extends BootstrapFailureCases {}

  @Nested
  class FormerLeader extends FormerLeaderCases {}
}
