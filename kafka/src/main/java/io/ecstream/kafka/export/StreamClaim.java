package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A record of the {@link PositionTopic}: a reconciliation has made {@code owner} the source of the
 * streams of {@code filter}. It invalidates the earlier positions of the cluster's other
 * subscriptions of those streams. Unlike the mark in their {@link DestinationBinding}, it outlasts
 * a restore of the cluster and the deletion of a subscription.
 */
record StreamClaim(PositionOwner owner, StreamFilter filter) {
  /** No subscription's name starts so. */
  private static final String KEY_PREFIX = "\0claimed/";

  /** A whole filter can exceed Kafka's default limit of 1 MB per record. */
  private static final int MAX_ENTRIES_PER_RECORD = 256;

  /** Stores the claims of all streams of {@code subscription} in one transaction. */
  static void storeClaims(
      TransactionWriter writer,
      PositionTopic topic,
      PositionOwner owner,
      Subscription subscription) {
    TopicPartition partition = topic.getPartition();
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (StreamFilter part : splitFilter(subscription.getFilter())) {
      String key =
          "%s%s/%s\0%016x/%x"
              .formatted(
                  KEY_PREFIX,
                  owner.clusterId(),
                  owner.subscription(),
                  subscription.getCreationToken(),
                  records.size());
      records.add(
          new ProducerRecord<>(
              partition.topic(),
              partition.partition(),
              key.getBytes(UTF_8),
              part.toByteArray(),
              owner.encodeHeaders()));
    }
    writer.writeRecords(records);
  }

  /** Returns empty unless {@code record} is a claim. */
  static Optional<StreamClaim> decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null
        || record.value() == null
        || !new String(record.key(), UTF_8).startsWith(KEY_PREFIX)) {
      return Optional.empty();
    }
    try {
      StreamFilter filter = StreamFilter.parseFrom(record.value());
      return Optional.ofNullable(PositionOwner.decodeHeaders(record.headers()))
          .map(owner -> new StreamClaim(owner, filter));
    } catch (InvalidProtocolBufferException e) {
      throw new KafkaException(
          "topic '%s', offset %d has no valid stream filter"
              .formatted(record.topic(), record.offset()),
          e);
    }
  }

  /** Returns whether this claim takes a stream from the subscription of {@code otherOwner}. */
  boolean replacesSubscription(PositionOwner otherOwner, StreamFilter otherFilter) {
    return owner.clusterId().equals(otherOwner.clusterId())
        && !owner.subscription().equals(otherOwner.subscription())
        && SubscriptionReplacement.haveCommonStream(filter, otherFilter);
  }

  private static List<StreamFilter> splitFilter(StreamFilter filter) {
    if (SubscriptionRequests.countEntries(filter) <= MAX_ENTRIES_PER_RECORD) {
      return List.of(filter);
    }
    List<StreamFilter> parts = new ArrayList<>();
    for (List<String> names : Lists.partition(filter.getNamesList(), MAX_ENTRIES_PER_RECORD)) {
      parts.add(StreamFilter.newBuilder().addAllNames(names).build());
    }
    for (List<String> prefixes :
        Lists.partition(filter.getPrefixesList(), MAX_ENTRIES_PER_RECORD)) {
      parts.add(StreamFilter.newBuilder().addAllPrefixes(prefixes).build());
    }
    return parts;
  }
}
