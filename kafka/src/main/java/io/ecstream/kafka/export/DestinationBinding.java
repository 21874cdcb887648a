package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.protocol.v1.Subscription;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;

/**
 * Binds a subscription to the one topic that its export may write. The binding is the cursor of a
 * producer id, so every Kafka cluster's export sees it. Opening that id fences the previous writer,
 * which makes a read and the following write atomic. Thread-safe.
 *
 * <pre>
 * int8      format, 21, or 23 once another subscription has replaced this one
 * int64     the subscription's creation token
 * byte[16]  topic id
 * bytes     topic name, in UTF-8
 * </pre>
 */
final class DestinationBinding implements AutoCloseable {
  private static final byte FORMAT = 21;
  private static final byte REPLACED_FORMAT = 23;
  private static final int PREFIX_BYTES = 1 + 3 * Long.BYTES;

  /** Two Kafka clusters can have one cluster id, but a topic id is random. */
  record Destination(String topic, Uuid topicId) {
    @Override
    public String toString() {
      return "topic '%s' with id %s".formatted(topic, topicId);
    }
  }

  private final ClientConfig cluster;
  private final Destination destination;
  private final ProducerInspector inspector;

  DestinationBinding(ClientConfig cluster, TopicDescription topic) {
    this.cluster = cluster;
    this.destination = new Destination(topic.name(), topic.topicId());
    this.inspector = new ProducerInspector(cluster);
  }

  Destination getDestination() {
    return destination;
  }

  /** Returns whether {@code subscription} is bound, and throws if that is to another topic. */
  boolean checkBinding(Subscription subscription) throws InterruptedException {
    return checkCursor(subscription, fetchCursor(subscription));
  }

  /** Binds {@code subscription} unless it is bound, and throws if that is to another topic. */
  void bindSubscription(Subscription subscription) throws InterruptedException {
    while (!checkBinding(subscription)) {
      updateCursor(subscription, FORMAT, cursor -> !checkCursor(subscription, cursor));
    }
  }

  /** Replaces any binding of {@code subscription} to another topic. */
  void moveSubscription(Subscription subscription) throws InterruptedException {
    ByteString replaced = encodeCursor(subscription, REPLACED_FORMAT);
    while (!updateCursor(subscription, FORMAT, cursor -> !cursor.equals(replaced))) {}
  }

  /**
   * Makes every later check of {@code subscription} fail if it is bound to this topic, and returns
   * whether it is.
   */
  boolean markAsReplaced(Subscription subscription) throws InterruptedException {
    return changeFormat(subscription, FORMAT, REPLACED_FORMAT);
  }

  /** Reverts {@link #markAsReplaced}. */
  void clearReplacement(Subscription subscription) throws InterruptedException {
    var _ = changeFormat(subscription, REPLACED_FORMAT, FORMAT);
  }

  boolean isReplaced(Subscription subscription) throws InterruptedException {
    return fetchCursor(subscription).equals(encodeCursor(subscription, REPLACED_FORMAT));
  }

  @Override
  public void close() {
    inspector.close();
  }

  /** Returns whether {@code subscription} is then bound to this topic with {@code newFormat}. */
  private boolean changeFormat(Subscription subscription, byte oldFormat, byte newFormat)
      throws InterruptedException {
    ByteString oldCursor = encodeCursor(subscription, oldFormat);
    while (true) {
      ByteString cursor = fetchCursor(subscription);
      if (!cursor.equals(oldCursor)) {
        return cursor.equals(encodeCursor(subscription, newFormat));
      }
      updateCursor(subscription, newFormat, oldCursor::equals);
    }
  }

  private ByteString fetchCursor(Subscription subscription) throws InterruptedException {
    return inspector.fetchState(formatProducerId(subscription)).cursor();
  }

  /** Returns false if another process has opened the producer id meanwhile. */
  private boolean updateCursor(
      Subscription subscription, byte format, Predicate<ByteString> needsUpdate)
      throws InterruptedException {
    try (Producer producer = Producer.open(cluster, formatProducerId(subscription))) {
      if (needsUpdate.test(producer.getCursor())) {
        producer.commitCursor(encodeCursor(subscription, format));
      }
      return true;
    } catch (ProducerFencedException _) {
      return false;
    }
  }

  /** A subscription that was deleted and created again has another token, and is not bound. */
  private boolean checkCursor(Subscription subscription, ByteString cursor) {
    if (cursor.isEmpty()) {
      return false;
    }
    ByteBuffer fields = cursor.asReadOnlyByteBuffer();
    byte format = fields.get();
    if (format != FORMAT && format != REPLACED_FORMAT) {
      throw new IllegalArgumentException(
          "producer id '%s' has a cursor of format version %d, which this release cannot read; run the release that wrote it"
              .formatted(formatProducerId(subscription), Byte.toUnsignedInt(cursor.byteAt(0))));
    }
    if (fields.getLong() != subscription.getCreationToken()) {
      return false;
    }
    Destination stored =
        new Destination(
            cursor.substring(PREFIX_BYTES).toStringUtf8(),
            new Uuid(fields.getLong(), fields.getLong()));
    if (!stored.equals(destination)) {
      throw new IllegalArgumentException(
          "subscription '%s' is exported to %s, and this is %s%s. To write both topics, run 'ecstream subscription create NAME' and pass --subscription NAME. To write only this one from now on, run the export once with --move"
              .formatted(
                  subscription.getName(),
                  stored,
                  destination,
                  stored.topic.equals(destination.topic)
                      ? ", which is in another Kafka cluster or was created again"
                      : ""));
    }
    if (format == REPLACED_FORMAT) {
      throw new IllegalArgumentException(
          "a reconciliation has replaced subscription '%s' by another one as the source of %s; delete it or, to return to it, run its export once with --reconcile"
              .formatted(subscription.getName(), destination));
    }
    return true;
  }

  private ByteString encodeCursor(Subscription subscription, byte format) {
    ByteBuffer prefix =
        ByteBuffer.allocate(PREFIX_BYTES)
            .put(format)
            .putLong(subscription.getCreationToken())
            .putLong(destination.topicId.getMostSignificantBits())
            .putLong(destination.topicId.getLeastSignificantBits());
    return ByteString.copyFrom(prefix.flip()).concat(ByteString.copyFromUtf8(destination.topic));
  }

  private static String formatProducerId(Subscription subscription) {
    String name = subscription.getName();
    return GroupId.deriveId("kafka-export-" + name, name).createProducerId("destination");
  }
}
