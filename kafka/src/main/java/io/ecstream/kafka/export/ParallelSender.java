package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TransactionalProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Calls a producer's {@code send} on several threads, since that call limits one thread's rate. The
 * records of a key keep their order.
 */
final class ParallelSender implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final int TASK_RECORD_COUNT = 1024;

  private final Producer<byte[], byte[]> producer;
  private final int writerCount;
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("kafka-sender-", 0).factory());
  private final List<TaskChain> chains =
      Stream.generate(TaskChain::new).limit(THREAD_COUNT).toList();

  /** Records wait in the chains until {@link #startSends}. */
  private boolean isSending;

  /**
   * {@code writerCount} serves only to use all threads if this writer has every {@code
   * writerCount}-th partition.
   */
  ParallelSender(Producer<byte[], byte[]> producer, int writerCount) {
    this.writerCount = writerCount;
    this.producer = producer;
  }

  /** Returns the partition that Kafka's producer selects for {@code key}. */
  static int computePartition(byte[] key, int partitionCount) {
    return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
  }

  /** Until the next {@link #awaitSends}, equal keys must have the same {@code partition}. */
  void addRecord(int partition, ProducerRecord<byte[], byte[]> record) {
    TaskChain chain = chains.get(partition / writerCount % THREAD_COUNT);
    chain.records.add(record);
    if (isSending && chain.records.size() == TASK_RECORD_COUNT) {
      chain.submitRecords();
    }
  }

  /** Sends the added records, and those that are added until {@link #awaitSends}. */
  void startSends() {
    isSending = true;
    chains.forEach(TaskChain::submitRecords);
  }

  /** Returns once the producer has accepted every added record. */
  void awaitSends() throws InterruptedException {
    isSending = false;
    chains.forEach(TaskChain::submitRecords);
    for (TaskChain chain : chains) {
      KafkaClients.awaitResult(chain.lastTask);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A chain of tasks, which stops at the first failure. */
  private final class TaskChain {
    private List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(true);

    void submitRecords() {
      if (records.isEmpty()) {
        return;
      }
      List<ProducerRecord<byte[], byte[]>> submitted = records;
      records = new ArrayList<>();
      lastTask =
          lastTask.thenRunAsync(
              () -> submitted.forEach(record -> TransactionalProducer.sendRecord(producer, record)),
              executor);
    }
  }
}
