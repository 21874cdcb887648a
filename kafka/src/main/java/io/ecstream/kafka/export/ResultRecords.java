package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.EventsSkippedException;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * A subscriber's results up to {@code endOffset}, as records. Other threads encode them ahead of
 * the caller.
 */
final class ResultRecords implements SegmentWriter.RecordSource {
  private static final int MAX_TASK_COUNT = 64;

  /** A task has batches up to this count. A filter or a shard leaves few rows in each. */
  private static final int TASK_ROW_COUNT = 512;

  /** Thread-safe. */
  interface Filter {
    Filter ALL = (_, _) -> true;

    boolean includesResult(byte[] key, long offset);
  }

  private final Subscriber subscriber;
  private final String topic;
  private final List<Header> headers;
  private final Filter filter;
  private final long endOffset;
  private final Predicate<byte[]> isSkipped;
  private final Consumer<String> lossListener;
  private final Queue<ResultColumns> polledBatches = new ArrayDeque<>();
  private final Queue<Future<List<ProducerRecord<byte[], byte[]>>>> encodedBatches =
      new ArrayDeque<>();
  private List<ProducerRecord<byte[], byte[]>> records = List.of();
  private int nextIndex;

  /**
   * {@code isSkipped} gets the value of each record once, in order, on the caller's thread. {@code
   * lossListener} gets the description of each range of events that the cluster has given up.
   */
  ResultRecords(
      Subscriber subscriber,
      String topic,
      List<Header> headers,
      long endOffset,
      Filter filter,
      Predicate<byte[]> isSkipped,
      Consumer<String> lossListener) {
    this.lossListener = lossListener;
    this.subscriber = subscriber;
    this.topic = topic;
    this.headers = headers;
    this.filter = filter;
    this.endOffset = endOffset;
    this.isSkipped = isSkipped;
  }

  @Override
  public boolean pollRecords(Duration timeout) throws InterruptedException {
    while (nextIndex == records.size()) {
      if (polledBatches.isEmpty() && hasUnpolledResults()) {
        pollSubscriber(encodedBatches.isEmpty() ? timeout : Duration.ZERO);
      }
      if (!hasQueuedBatches()) {
        return false;
      }
      loadNextTask();
    }
    return true;
  }

  @Override
  public boolean hasPolledRecord() throws InterruptedException {
    while (nextIndex == records.size() && hasQueuedBatches()) {
      loadNextTask();
    }
    return nextIndex < records.size();
  }

  /** A record without a key is the last of a batch, and the filter omits it. Do not send it. */
  @Override
  public ProducerRecord<byte[], byte[]> takeRecord() {
    return records.get(nextIndex++);
  }

  @Override
  public ProducerRecord<byte[], byte[]> peekRecord() {
    return records.get(nextIndex);
  }

  boolean isExhausted() {
    return !hasUnpolledResults() && !hasQueuedBatches() && nextIndex == records.size();
  }

  private boolean hasQueuedBatches() {
    return !polledBatches.isEmpty() || !encodedBatches.isEmpty();
  }

  private void loadNextTask() throws InterruptedException {
    // The caller would only wait for another thread to encode the first task.
    List<ResultColumns> ownBatches = encodedBatches.isEmpty() ? takeTaskBatches() : List.of();
    while (!polledBatches.isEmpty() && encodedBatches.size() < MAX_TASK_COUNT) {
      List<ResultColumns> batches = takeTaskBatches();
      encodedBatches.add(CompletableFuture.supplyAsync(() -> encodeBatches(batches)));
    }
    var encoded =
        ownBatches.isEmpty()
            ? KafkaClients.awaitResult(encodedBatches.remove())
            : encodeBatches(ownBatches);
    encoded.removeIf(record -> isSkipped.test(record.value()));
    records = encoded;
    nextIndex = 0;
  }

  private void pollSubscriber(Duration timeout) throws InterruptedException {
    try {
      subscriber.poll(timeout).forEach(this::addBatch);
    } catch (EventsSkippedException e) {
      lossListener.accept(String.valueOf(e.getMessage()));
    }
  }

  private boolean hasUnpolledResults() {
    return subscriber.getNextOffset() < endOffset;
  }

  private void addBatch(ResultColumns batch) {
    if (findRow(batch, endOffset) > 0) {
      polledBatches.add(batch);
    }
  }

  private List<ResultColumns> takeTaskBatches() {
    List<ResultColumns> batches = new ArrayList<>();
    for (int rowCount = 0; rowCount < TASK_ROW_COUNT && !polledBatches.isEmpty(); ) {
      batches.add(polledBatches.remove());
      rowCount += batches.getLast().getRowCount();
    }
    return batches;
  }

  private List<ProducerRecord<byte[], byte[]>> encodeBatches(List<ResultColumns> batches) {
    List<ProducerRecord<byte[], byte[]>> encoded = new ArrayList<>();
    for (ResultColumns batch : batches) {
      int endRow = findRow(batch, endOffset);
      for (int row = 0; row < endRow; row++) {
        Result result = batch.getResult(row);
        byte[] key = result.stream().getBytes(UTF_8);
        if (filter.includesResult(key, result.offset())) {
          encoded.add(
              new ProducerRecord<>(topic, null, key, ResultJson.encodeResult(result), headers));
        } else if (row == endRow - 1) {
          encoded.add(new ProducerRecord<>(topic, ResultJson.encodeResult(result)));
        }
      }
    }
    return encoded;
  }

  private static int findRow(ResultColumns batch, long offset) {
    return Math.clamp(offset - batch.getFirstOffset(), 0, batch.getRowCount());
  }
}
