package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.EVENT_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.EVENT_RECORD_BYTES;

import io.ecstream.peer.flink.common.KafkaSettings;
import io.ecstream.peer.flink.common.Settings;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The open-loop load of one input partition. */
final class EventProducer {

  private final int partition;
  private final int partitionCount = Settings.getInt("PARTITION_COUNT");

  /** Beyond this backlog, retention could delete events that the job has not read. */
  private final long maxPendingCount =
      (long) (0.7 * ((long) Settings.getInt("RETENTION_MIB") << 20) / EVENT_BYTES);

  private final KafkaProducer<byte[], byte[]> producer;

  EventProducer(int partition) {

    this.partition = partition;
    Properties properties = KafkaSettings.createProducerProperties();
    properties.setProperty(
        "max.in.flight.requests.per.connection", Settings.getString("MAX_IN_FLIGHT_REQUESTS"));
    // Only the input is compressed: the results are small, and one thread writes them.
    properties.setProperty("compression.type", Settings.getString("COMPRESSION"));
    properties.setProperty("compression.zstd.level", Settings.getString("ZSTD_LEVEL"));
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor(KafkaSettings.INPUT_TOPIC);
  }

  /** Sends each micro-batch when its last event is due. A failed send leaves results missing. */
  void sendEvents(Step step, StepRecorder recorder) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    // send() copies the value into the record accumulator, so the array is reusable.
    byte[] record = new byte[EVENT_RECORD_BYTES];
    for (long batchNumber = partition;
        batchNumber < step.getBatchCount() && !recorder.isOverloaded();
        batchNumber += partitionCount) {
      step.events().writeBatch(step.getFirstEventId(batchNumber), record);
      long sendNanos = step.getSendNanos((batchNumber + 1) * BATCH_SIZE - 1);
      recorder.sleepUntil(sendNanos);
      recorder.recordSentBatch();
      producer.send(
          new ProducerRecord<>(KafkaSettings.INPUT_TOPIC, partition, null, record),
          (metadata, exception) -> {
            if (exception == null) {
              recorder.recordAcknowledgement(sendNanos);
            } else {
              System.err.println("send to partition " + partition + " failed: " + exception);
            }
          });
      if (recorder.getPendingCount() > maxPendingCount) {
        recorder.markOverloaded();
      }
    }
    recorder.recordProducerCpuTime(threads.getCurrentThreadCpuTime() - startCpuNanos);
  }
}
