package io.ecstream.kafka.importer;

import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.ConnectorStage;
import io.ecstream.kafka.KafkaClients;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * The hand-over from the {@link PartitionReader}s to the sending thread. Records are decoded on
 * every core, and each reader's steps keep their order. Thread-safe.
 */
final class StepQueue {
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int MAX_STEP_BYTES = 4 << 20;

  /** About the heap size of a record or a step without its value. */
  private static final int OVERHEAD_BYTES = 200;

  /**
   * Has no queue: while all its threads are busy, a reader decodes by itself. Records that wait are
   * copied by each garbage collection, which then grows the heap.
   */
  private static final Executor DECODERS =
      new ThreadPoolExecutor(
          0,
          Runtime.getRuntime().availableProcessors(),
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("kafka-decoder-", 0).daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  /** A step whose records were fetched before {@code fetchedNanos}. */
  record PendingStep(Future<DecodedStep> decoding, long fetchedNanos) {}

  /** A step that counts {@code byteCount} bytes against the queue's limit. */
  record DecodedStep(ImportStep step, int byteCount, long decodedNanos) {}

  private final StepDecoder decoder;
  private final ConnectorListener listener;
  private final BlockingQueue<PendingStep> steps = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES, true);

  StepQueue(StepDecoder decoder, ConnectorListener listener) {
    this.listener = listener;
    this.decoder = decoder;
  }

  void addRecords(List<ConsumerRecord<byte[], ByteBuffer>> records) throws InterruptedException {
    long fetchedNanos = System.nanoTime();
    int endIndex = 0;
    while (endIndex < records.size()) {
      int startIndex = endIndex;
      int maxEndIndex = Math.min(records.size(), startIndex + decoder.getMaxRecordCount());
      long byteCount = 0;
      while (endIndex < maxEndIndex && byteCount < MAX_STEP_BYTES) {
        byteCount += OVERHEAD_BYTES + records.get(endIndex++).serializedValueSize();
      }
      var stepRecords = new ArrayList<>(records.subList(startIndex, endIndex));
      long ageMillis = System.currentTimeMillis() - stepRecords.getFirst().timestamp();
      listener.onStageEnd(ConnectorStage.FETCH, TimeUnit.MILLISECONDS.toNanos(ageMillis));
      int permitCount = (int) Math.min(byteCount, MAX_QUEUED_BYTES);
      freeBytes.acquire(permitCount);
      Future<DecodedStep> decoding =
          CompletableFuture.supplyAsync(
              () -> decodeStep(stepRecords, permitCount, fetchedNanos), DECODERS);
      steps.add(new PendingStep(decoding, fetchedNanos));
    }
  }

  void addStep(ImportStep step) throws InterruptedException {
    freeBytes.acquire(OVERHEAD_BYTES);
    addDecodedStep(step, OVERHEAD_BYTES);
  }

  void addFailure(KafkaException failure) {
    addDecodedStep(ImportStep.createFailure(failure), 0);
  }

  Optional<PendingStep> takeStep(Duration timeout) throws InterruptedException {
    return Optional.ofNullable(steps.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** Waits until a taken step is decoded, and frees its bytes. */
  ImportStep awaitStep(PendingStep pending) throws InterruptedException {
    DecodedStep decoded = KafkaClients.awaitResult(pending.decoding());
    freeBytes.release(decoded.byteCount());
    if (decoded.step().request() != null) {
      listener.onStageEnd(ConnectorStage.CHECK, System.nanoTime() - decoded.decodedNanos());
    }
    return decoded.step();
  }

  private void addDecodedStep(ImportStep step, int byteCount) {
    long nowNanos = System.nanoTime();
    steps.add(
        new PendingStep(
            CompletableFuture.completedFuture(new DecodedStep(step, byteCount, nowNanos)),
            nowNanos));
  }

  /**
   * Frees the bytes that packing saves. The limit then covers about ten times as many events, which
   * the readers need while the sending thread checks the topic id and the job.
   */
  private DecodedStep decodeStep(
      List<ConsumerRecord<byte[], ByteBuffer>> records, int byteCount, long fetchedNanos) {
    ImportStep step = decoder.decodeRecords(records);
    listener.onStageEnd(ConnectorStage.DECODE, System.nanoTime() - fetchedNanos);
    // A skipped record retains its fetched bytes.
    int retainedByteCount =
        step.request() == null || !step.skippedRecords().isEmpty()
            ? byteCount
            : Math.min(byteCount, OVERHEAD_BYTES + step.request().getByteCount());
    freeBytes.release(byteCount - retainedByteCount);
    return new DecodedStep(step, retainedByteCount, System.nanoTime());
  }
}
