package io.ecstream.peer.flink.common;

import java.util.Properties;

/** Topic names and the client properties that the job and the driver share. */
public final class KafkaSettings {
  public static final String INPUT_TOPIC = "events";
  public static final String OUTPUT_TOPIC = "results";

  private KafkaSettings() {}

  public static Properties createClientProperties() {
    Properties properties = new Properties();
    properties.setProperty("bootstrap.servers", Settings.getString("BOOTSTRAP_SERVERS"));
    properties.setProperty("retry.backoff.ms", "2");
    properties.setProperty("retry.backoff.max.ms", "20");
    properties.setProperty("enable.metrics.push", "false");
    // -1 leaves the socket buffer sizes to the kernel's autotuning.
    properties.setProperty("send.buffer.bytes", "-1");
    properties.setProperty("receive.buffer.bytes", "-1");
    return properties;
  }

  public static Properties createProducerProperties() {
    Properties properties = createClientProperties();
    properties.setProperty("acks", "all");
    properties.setProperty("enable.idempotence", "true");
    properties.setProperty("linger.ms", Settings.getString("LINGER_MS"));
    properties.setProperty(
        "batch.size", Integer.toString(Settings.getInt("PRODUCER_BATCH_KIB") << 10));
    properties.setProperty("max.request.size", Integer.toString(8 << 20));
    properties.setProperty("buffer.memory", Integer.toString(64 << 20));
    return properties;
  }

  public static Properties createConsumerProperties() {
    Properties properties = createClientProperties();
    properties.setProperty("enable.auto.commit", "false");
    properties.setProperty("fetch.max.wait.ms", "10");
    properties.setProperty("max.partition.fetch.bytes", Integer.toString(4 << 20));
    return properties;
  }
}
