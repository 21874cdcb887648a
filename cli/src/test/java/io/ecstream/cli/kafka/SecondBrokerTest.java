package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** Each case starts a broker, so these run in parallel with {@link KafkaBrokerFaultTest}. */
class SecondBrokerTest extends KafkaTestBase {
  @Nested
  class SecondBroker extends SecondBrokerCases {}
}
