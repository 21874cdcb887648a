package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriptionPart;
import io.ecstream.kafka.KafkaClients;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;

/**
 * The records of a topic that a reconciliation has matched or abandoned, although their offset is
 * not below its end offset. A later reconciliation must not count them again, so they are stored in
 * the {@link PositionTopic}.
 */
final class MatchedRecords {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_HASHES_PER_RECORD = 50_000;

  /** Has the end offset, the history token and an index. No subscription's name starts so. */
  private static final Pattern KEY_FORMAT = Pattern.compile("\0matched/([0-9]+)/(.*)/[0-9]+");

  private final ClientConfig cluster;
  private final SubscriptionPart subscription;
  private final TopicPartition partition;
  private final ImmutableLongArray.Builder addedHashes = ImmutableLongArray.builder();
  private long[] loadedHashes = {};

  MatchedRecords(ClientConfig cluster, SubscriptionPart subscription, PositionTopic topic) {
    this.cluster = cluster;
    this.subscription = subscription;
    this.partition = topic.getPartition();
  }

  /**
   * Loads the records that stand for results below {@code firstOffset} in the current history.
   * {@code positionObserver} gets every record of the position topic.
   */
  void loadRecords(
      KafkaClients kafka,
      Admin admin,
      long firstOffset,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> positionObserver)
      throws InterruptedException {
    long endOffset =
        KafkaClients.fetchOffsets(
                admin, partition.topic(), 1, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
            .getFirst();
    ImmutableLongArray.Builder hashes = ImmutableLongArray.builder();
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      while (consumer.position(partition) < endOffset) {
        for (var record : KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          positionObserver.accept(record);
          Matcher key =
              KEY_FORMAT.matcher(record.key() == null ? "" : new String(record.key(), UTF_8));
          if (key.matches()
              && Long.parseLong(key.group(1)) <= firstOffset
              && isCurrentHistory(firstOffset, key.group(2), record.headers())) {
            LongBuffer values = ByteBuffer.wrap(record.value()).asLongBuffer();
            while (values.hasRemaining()) {
              hashes.add(values.get());
            }
          }
        }
      }
    }
    loadedHashes = hashes.build().toArray();
    Arrays.sort(loadedHashes);
  }

  boolean isLoaded(ConsumerRecord<byte[], byte[]> record) {
    return loadedHashes.length > 0 && Arrays.binarySearch(loadedHashes, hashRecord(record)) >= 0;
  }

  void addRecord(ConsumerRecord<byte[], byte[]> record) {
    addedHashes.add(hashRecord(record));
  }

  /** Stores the added records. They count once the subscription has reached {@code endOffset}. */
  void storeRecords(
      TransactionWriter writer, long endOffset, String historyToken, ReconciliationMarker marker) {
    ImmutableLongArray hashes = addedHashes.build();
    for (int index = 0; index < hashes.length(); index += MAX_HASHES_PER_RECORD) {
      ImmutableLongArray part =
          hashes.subArray(index, Math.min(hashes.length(), index + MAX_HASHES_PER_RECORD));
      ByteBuffer value = ByteBuffer.allocate(part.length() * Long.BYTES);
      part.forEach(value::putLong);
      byte[] key = ("\0matched/" + endOffset + "/" + historyToken + "/" + index).getBytes(UTF_8);
      writer.writeRecords(
          List.of(
              new ProducerRecord<>(
                  partition.topic(),
                  partition.partition(),
                  key,
                  value.array(),
                  marker.encodeHeaders())));
    }
  }

  /** Returns whether the cluster descends from the reconciliation that has stored a record. */
  boolean isCurrentHistory(long firstOffset, String historyToken, Headers recordHeaders)
      throws InterruptedException {
    if (ReconciliationMarker.isDiscarded(cluster, recordHeaders)) {
      return false;
    }
    try {
      Subscriber.open(cluster, subscription, firstOffset, historyToken).close();
      return true;
    } catch (ClientException e) {
      if (!PositionHistory.isTokenRejection(e)) {
        throw e;
      }
      return false;
    }
  }

  private static long hashRecord(ConsumerRecord<byte[], byte[]> record) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putInt(record.partition())
        .putLong(record.offset())
        .putBytes(record.value())
        .hash()
        .asLong();
  }
}
