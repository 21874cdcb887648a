package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.peer.flink.common.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads committed results, records their latency, and verifies them on a second thread. */
final class ResultReader {
  private final ResultVerifier verifier;
  private final Map<Integer, StepRecorder> recorderByStepIndex = new ConcurrentHashMap<>();
  private final ExecutorService verifierThread = Executors.newSingleThreadExecutor();
  private final Thread readerThread = new Thread(this::readResults, "result-reader");
  private volatile boolean isStopRequested;

  ResultReader(ResultVerifier verifier) {
    this.verifier = verifier;
  }

  void startReading() {
    readerThread.start();
  }

  void addRecorder(Step step, StepRecorder recorder) {
    recorderByStepIndex.put(step.index(), recorder);
  }

  /** Returns when every result that was read is verified. */
  void stopReading() throws InterruptedException {
    isStopRequested = true;
    readerThread.join();
    verifierThread.shutdown();
    verifierThread.awaitTermination(Long.MAX_VALUE, TimeUnit.SECONDS);
  }

  private void readResults() {
    Properties properties = KafkaSettings.createConsumerProperties();
    properties.setProperty("auto.offset.reset", "earliest");
    properties.setProperty("isolation.level", "read_committed");
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(new TopicPartition(KafkaSettings.OUTPUT_TOPIC, 0)));
      while (!isStopRequested) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(20));
        long clockNanos = System.nanoTime();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          long firstEventId = wrapRecord(record.value()).getLong(0);
          recorderByStepIndex
              .get(Step.getStepIndex(firstEventId))
              .recordReceivedBatch(firstEventId, clockNanos);
          verifierThread.execute(() -> verifier.verifyBatch(record.value()));
        }
      }
    }
  }
}
