package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.ecstream.client.EventsSkippedException;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
final class ResultRecords {
  private static final int MAX_ENCODED_BATCH_COUNT = 64;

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
  private PeekingIterator<ProducerRecord<byte[], byte[]>> records = Iterators.peekingIterator(Collections.emptyIterator());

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

  /** Returns whether {@link #takeRecord} has a record. Each poll waits up to {@code timeout}. */
  boolean pollRecords(Duration timeout) throws InterruptedException {
    while (!records.hasNext()) {
      if (polledBatches.isEmpty() && hasUnpolledResults()) {
        pollSubscriber(encodedBatches.isEmpty() ? timeout : Duration.ZERO);
      }
      while (!polledBatches.isEmpty() && encodedBatches.size() < MAX_ENCODED_BATCH_COUNT) {
        ResultColumns batch = polledBatches.remove();
        encodedBatches.add(CompletableFuture.supplyAsync(() -> encodeBatch(batch)));
      }
      if (encodedBatches.isEmpty()) {
        return false;
      }
      var encoded = KafkaClients.awaitResult(encodedBatches.remove());
      encoded.removeIf(record -> isSkipped.test(record.value()));
      records = Iterators.peekingIterator(encoded.iterator());
    }
    return true;
  }

  /** A record without a key is the last of a batch, and the filter omits it. Do not send it. */
  ProducerRecord<byte[], byte[]> takeRecord() {
    return records.next();
  }

  /** Returns the record that {@link #takeRecord} returns next. */
  ProducerRecord<byte[], byte[]> peekRecord() {
    return records.peek();
  }

  boolean isExhausted() {
    return !hasUnpolledResults()
        && polledBatches.isEmpty()
        && encodedBatches.isEmpty()
        && !records.hasNext();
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

  private List<ProducerRecord<byte[], byte[]>> encodeBatch(ResultColumns batch) {
    List<ProducerRecord<byte[], byte[]>> encoded = new ArrayList<>(batch.getRowCount());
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
    return encoded;
  }

  private static int findRow(ResultColumns batch, long offset) {
    return Math.clamp(offset - batch.getFirstOffset(), 0, batch.getRowCount());
  }
}
