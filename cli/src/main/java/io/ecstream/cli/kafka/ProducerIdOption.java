package io.ecstream.cli.kafka;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that identifies an import. */
final class ProducerIdOption {
  @Option(
      names = "--producer-id",
      paramLabel = "ID",
      description = "Holds the partitions' offsets in the cluster. Default: kafka-TOPIC.")
  private @Nullable String producerId;

  String getProducerId(String topic) {
    return producerId != null ? producerId : "kafka-" + topic;
  }
}
