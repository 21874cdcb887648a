package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A subscriber's results from {@code firstOffset} up to {@code endOffset}, as records. Other
 * threads encode them ahead of the caller.
 */
final class ResultRecords {
  private static final int MAX_ENCODED_BATCH_COUNT = 64;

  private final Subscriber subscriber;
  private final String topic;
  private final long firstOffset;
  private final long endOffset;
  private final Consumer<Result> onPrecedingResult;
  private final Queue<ResultColumns> polledBatches = new ArrayDeque<>();
  private final Queue<Future<List<ProducerRecord<byte[], byte[]>>>> encodedBatches =
      new ArrayDeque<>();
  private Iterator<ProducerRecord<byte[], byte[]>> records = Collections.emptyIterator();

  /** {@code onPrecedingResult} gets the result at {@code firstOffset - 1}, if that is polled. */
  ResultRecords(
      Subscriber subscriber,
      String topic,
      long firstOffset,
      long endOffset,
      Consumer<Result> onPrecedingResult) {
    this.subscriber = subscriber;
    this.topic = topic;
    this.firstOffset = firstOffset;
    this.endOffset = endOffset;
    this.onPrecedingResult = onPrecedingResult;
  }

  /** Returns whether {@link #takeRecord} has a record. Each poll waits up to {@code timeout}. */
  boolean pollRecords(Duration timeout) throws InterruptedException {
    while (!records.hasNext()) {
      if (polledBatches.isEmpty() && hasUnpolledResults()) {
        subscriber.poll(encodedBatches.isEmpty() ? timeout : Duration.ZERO).forEach(this::addBatch);
      }
      while (!polledBatches.isEmpty() && encodedBatches.size() < MAX_ENCODED_BATCH_COUNT) {
        ResultColumns batch = polledBatches.remove();
        encodedBatches.add(CompletableFuture.supplyAsync(() -> encodeBatch(batch)));
      }
      if (encodedBatches.isEmpty()) {
        return false;
      }
      records = KafkaClients.awaitResult(encodedBatches.remove()).iterator();
    }
    return true;
  }

  ProducerRecord<byte[], byte[]> takeRecord() {
    return records.next();
  }

  boolean isExhausted() {
    return !hasUnpolledResults() && encodedBatches.isEmpty() && !records.hasNext();
  }

  private boolean hasUnpolledResults() {
    return subscriber.getNextOffset() < Math.max(firstOffset, endOffset);
  }

  private void addBatch(ResultColumns batch) {
    if (batch.getFirstOffset() < firstOffset && firstOffset <= batch.getNextOffset()) {
      onPrecedingResult.accept(batch.getResult(findRow(batch, firstOffset - 1)));
    }
    if (findRow(batch, firstOffset) < findRow(batch, endOffset)) {
      polledBatches.add(batch);
    }
  }

  private List<ProducerRecord<byte[], byte[]>> encodeBatch(ResultColumns batch) {
    List<ProducerRecord<byte[], byte[]>> encoded = new ArrayList<>(batch.getRowCount());
    int endRow = findRow(batch, endOffset);
    for (int row = findRow(batch, firstOffset); row < endRow; row++) {
      Result result = batch.getResult(row);
      encoded.add(
          new ProducerRecord<>(
              topic, result.stream().getBytes(UTF_8), ResultJson.encodeResult(result)));
    }
    return encoded;
  }

  private static int findRow(ResultColumns batch, long offset) {
    return Math.clamp(offset - batch.getFirstOffset(), 0, batch.getRowCount());
  }
}
