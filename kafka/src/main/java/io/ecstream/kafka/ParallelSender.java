package io.ecstream.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.utils.Utils;

/**
 * Calls a producer's {@code send} on several threads, since that call limits one thread's rate. The
 * records of a key keep their order.
 */
final class ParallelSender implements AutoCloseable {
  private static final int SHARD_COUNT = 4;
  private static final int TASK_RECORD_COUNT = 1024;

  private final Producer<byte[], byte[]> producer;
  private final int partitionCount;
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          SHARD_COUNT, Thread.ofPlatform().name("kafka-sender-", 0).factory());
  private final List<Shard> shards = Stream.generate(Shard::new).limit(SHARD_COUNT).toList();

  /** {@code partitionCount} serves only to keep the threads off each other's partition locks. */
  ParallelSender(Producer<byte[], byte[]> producer, int partitionCount) {
    this.producer = producer;
    this.partitionCount = partitionCount;
  }

  void addRecord(ProducerRecord<byte[], byte[]> record) {
    int partition = Utils.toPositive(Utils.murmur2(record.key())) % partitionCount;
    Shard shard = shards.get(partition % SHARD_COUNT);
    shard.records.add(record);
    if (shard.records.size() == TASK_RECORD_COUNT) {
      shard.submitRecords();
    }
  }

  /** Returns once the producer has accepted every added record. */
  void awaitSends() throws InterruptedException {
    shards.forEach(Shard::submitRecords);
    for (Shard shard : shards) {
      KafkaClients.awaitResult(shard.lastTask);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A send that has blocked for max.block.ms does not throw, but returns a failed future. */
  static void sendRecord(Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record) {
    Future<RecordMetadata> outcome = producer.send(record);
    // commitTransaction throws any later failure.
    if (outcome.isDone()) {
      try {
        KafkaClients.awaitResult(outcome);
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
    }
  }

  /** A chain of tasks, which stops at the first failure. */
  private final class Shard {
    private List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(true);

    void submitRecords() {
      List<ProducerRecord<byte[], byte[]>> submitted = records;
      records = new ArrayList<>(submitted.size());
      lastTask =
          lastTask.thenRunAsync(
              () -> submitted.forEach(record -> sendRecord(producer, record)), executor);
    }
  }
}
