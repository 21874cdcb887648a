package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** Each case starts two brokers, so these run in parallel with {@link KafkaBrokerFaultTest}. */
class IsolatedBrokerTest extends KafkaTestBase {
  @Nested
  class IsolatedBroker extends IsolatedBrokerCases {}
}
