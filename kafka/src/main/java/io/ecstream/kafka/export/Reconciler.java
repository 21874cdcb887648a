package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriptionPart;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * Writes those results from {@code firstOffset} up to {@code endOffset} whose events have none in
 * the topic. After a restore, the cluster scores the lost events again at other offsets, so results
 * are compared by stream, id and label, with their multiplicity. The results of other clusters do
 * not count, since their offsets are unrelated.
 *
 * <p>A record that matches no result stands for a lost event, which would get a second result if it
 * were sent again later. So the run fails before it writes, unless the user abandons those events.
 *
 * <p>The subscription is committed last, so an interrupted run finds its own records when it is
 * repeated. Until then each transaction marks the position, so that the ordinary export refuses it.
 */
final class Reconciler {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final ExportServices services;
  private final ClientConfig cluster;
  private final PositionOwner owner;
  private final OwnResults ownResults;
  private final Subscription subscription;
  private final Set<String> filteredStreams;
  private final boolean abandonsLostEvents;
  private final String topic;
  private final List<Header> resultHeaders;
  private final MatchedRecords matchedRecords;
  private final RetentionCheck retentionCheck;
  private final EarlierReconciliations earlierReconciliations;
  private final long firstOffset;
  private final long endOffset;

  /** The hashes of the events of the cluster's results, sorted. */
  private long[] eventHashes = {};

  /** How many of the results with each hash the topic has, at the index of the first. */
  private int[] exportedCounts = {};

  /** Names the cluster's results up to endOffset. */
  private String historyToken = "";

  private boolean hasOwnPosition;
  private boolean hasForeignPosition;
  private long skippedCount;

  Reconciler(ExportServices services, PositionCheck check, ExportOptions.Reconcile action) {
    PositionTopic positionTopic = services.positionTopic();
    this.services = services;
    this.ownResults =
        new OwnResults(check.owner(), check.getCommittedOffset(), action.unmarkedResults());
    this.subscription = check.subscription();
    this.filteredStreams = Set.copyOf(subscription.getFilter().getNamesList());
    this.abandonsLostEvents = action.abandonsLostEvents();
    this.cluster = check.cluster();
    this.owner = check.owner();
    this.topic = check.topic();
    this.resultHeaders = check.createResultHeaders(positionTopic);
    this.matchedRecords = new MatchedRecords(cluster, check.selectForInspection(), positionTopic);
    this.retentionCheck = new RetentionCheck(check, positionTopic, ownResults);
    this.earlierReconciliations = new EarlierReconciliations(owner, positionTopic);
    this.firstOffset = check.getCommittedOffset();
    this.endOffset = check.resultCount();
  }

  void reconcileTopic(TransactionWriter writer, Runnable writeListener)
      throws InterruptedException {
    byte[] lastResult = hashClusterResults();
    matchedRecords.loadRecords(
        services.kafka(), services.admin(), firstOffset, this::applyPosition);
    // A new cluster that takes over the topic has no results in it, so the topic need not be read.
    boolean isNewCluster = endOffset == 0 && hasForeignPosition && !hasOwnPosition;
    long lostCount =
        isNewCluster ? 0 : matchExportedResults(writer, ResultJson.decodeOffset(lastResult));
    if (lostCount > 0 && !abandonsLostEvents) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "topic '%s' has %,d results of events that subscription '%s' lacks, so --reconcile has written nothing. Send the lost events again, and repeat it. If they will never be sent again, pass --abandon-lost-events; any later copy then counts as a new event%s",
              topic,
              lostCount,
              owner.subscription(),
              ownResults.describeUnmarkedRisk()));
    }
    ConnectorListener listener = services.listener();
    long divergentOffset = earlierReconciliations.findDivergence(matchedRecords, firstOffset);
    if (divergentOffset < firstOffset && !abandonsLostEvents) {
      throw new IllegalArgumentException(
          "an earlier reconciliation continued topic '%s' from offset %d with results that this cluster lacks, as after the restore of an older backup. Those below the position %d of subscription '%s' cannot be compared, so --reconcile has written nothing. Restore a backup from after that reconciliation or with a position of at most %2$d, or pass --abandon-lost-events, which can give their events a second result"
              .formatted(topic, divergentOffset, firstOffset, owner.subscription()));
    }
    // A run without an unmatched result writes none, so it cannot repeat one.
    if (Arrays.stream(exportedCounts).sum() < eventHashes.length) {
      retentionCheck.checkTopic(services.admin(), this::forEachUnmatchedKey);
    }
    writeListener.run();
    StreamClaim.storeClaims(writer, services.positionTopic(), owner, subscription);
    ReconciliationMarker marker = ReconciliationMarker.commitMarker(cluster, topic);
    earlierReconciliations.storeReconciliation(writer, divergentOffset, historyToken, marker);
    SubscriptionPart part = services.subscription().openShards(subscription, Assignment.ALL);
    try (Subscriber subscriber = Subscriber.open(cluster, part, firstOffset, "")) {
      ResultRecords records = createRecords(subscriber, this::skipIfExported);
      while (!records.isExhausted()) {
        if (records.pollRecords(POLL_TIMEOUT)) {
          listener.onCommit(
              writer
                  .writeTransaction(records, last -> createPositions(last, subscriber, true))
                  .recordCount());
        }
      }
      long nextOffset = ResultJson.decodeOffset(lastResult) + 1;
      matchedRecords.storeRecords(writer, nextOffset, subscriber.getHistoryToken(), marker);
      writer.writePositions(createPositions(lastResult, subscriber, false));
      services.binding().clearReplacement(subscription);
      services.binding().bindSubscription(subscription);
      subscriber.commit(nextOffset);
    }
    listener.onSkip(
        String.format(Locale.ROOT, "%,d results, whose events have one in Kafka", skippedCount));
    if (lostCount > 0) {
      listener.onSkip(
          String.format(Locale.ROOT, "%,d lost events, whose results remain in Kafka", lostCount));
    }
  }

  private void applyPosition(ConsumerRecord<byte[], byte[]> record) {
    retentionCheck.applyPosition(record);
    earlierReconciliations.applyRecord(record);
    if (endOffset == 0 && ResultJson.isResult(record.value())) {
      boolean isOwn = ownResults.includesRecord(record);
      hasOwnPosition |= isOwn;
      hasForeignPosition |= !isOwn;
    }
  }

  private List<PositionRecord> createPositions(
      byte[] lastResult, Subscriber subscriber, boolean isReconciling) {
    PositionHistory history =
        new PositionHistory(subscriber.getHistoryToken(), TopicSample.EMPTY, isReconciling);
    return List.of(new PositionRecord(ExportPosition.ALL_SHARDS, 1, lastResult, owner, history));
  }

  private ResultRecords createRecords(Subscriber subscriber, Predicate<byte[]> isSkipped) {
    return new ResultRecords(
        subscriber,
        topic,
        resultHeaders,
        endOffset,
        ResultRecords.Filter.ALL,
        isSkipped,
        services.listener()::onSkip);
  }

  /** Returns the last result, as the value of a position. */
  private byte[] hashClusterResults() throws InterruptedException {
    ImmutableLongArray.Builder hashes = ImmutableLongArray.builder();
    byte[] lastResult = readClusterResults(record -> hashes.add(hashEvent(record.value())));
    eventHashes = hashes.build().toArray();
    Arrays.sort(eventHashes);
    exportedCounts = new int[eventHashes.length];
    return lastResult;
  }

  private void forEachUnmatchedKey(java.util.function.Consumer<byte[]> action)
      throws InterruptedException {
    var _ =
        readClusterResults(
            record -> {
              long hash = hashEvent(record.value());
              if (hasUnmatchedResult(hash, findFirstIndex(hash))) {
                action.accept(record.key());
              }
            });
  }

  /** Returns the last result, as the value of a position. */
  private byte[] readClusterResults(
      java.util.function.Consumer<ProducerRecord<byte[], byte[]>> action)
      throws InterruptedException {
    byte[] lastResult = ResultJson.encodeOffset(firstOffset - 1);
    SubscriptionPart part = ExportSubscription.selectForInspection(subscription);
    try (Subscriber subscriber = Subscriber.open(cluster, part, firstOffset, "")) {
      ResultRecords records = createRecords(subscriber, _ -> false);
      while (!records.isExhausted()) {
        if (records.pollRecords(POLL_TIMEOUT)) {
          ProducerRecord<byte[], byte[]> record = records.takeRecord();
          lastResult = record.value();
          action.accept(record);
        }
      }
      historyToken = subscriber.getHistoryToken();
    }
    return lastResult;
  }

  /** Reads the whole topic, and returns how many comparable records match no result. */
  private long matchExportedResults(TransactionWriter writer, long lastOffset)
      throws InterruptedException {
    Admin admin = services.admin();
    int partitionCount = KafkaClients.describeTopic(admin, topic).partitions().size();
    Map<TopicPartition, Long> unreachedEnds = new HashMap<>();
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    long lostCount = 0;
    try (Consumer<byte[], byte[]> consumer = services.kafka().createConsumer()) {
      consumer.assign(partitions);
      consumer.seekToEnd(partitions); // The check needs a position for every assigned partition.
      for (TopicPartition partition : partitions) {
        unreachedEnds.put(
            partition, LeaderCheck.seekToVerifiedEnd(admin, writer, consumer, partition));
      }
      consumer.seekToBeginning(unreachedEnds.keySet());
      while (!unreachedEnds.isEmpty()) {
        for (ConsumerRecord<byte[], byte[]> record :
            KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          retentionCheck.applyResult(record, partitionCount);
          if (isComparable(record)) {
            lostCount += matchResult(record.value()) ? 0 : 1;
            if (ResultJson.decodeOffset(record.value()) > lastOffset) {
              matchedRecords.addRecord(record);
            }
          }
        }
        unreachedEnds.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
      }
    }
    return lostCount;
  }

  /** Returns whether {@code record} stands for a result of the subscription from firstOffset on. */
  private boolean isComparable(ConsumerRecord<byte[], byte[]> record) {
    return ownResults.includesRecord(record)
        && passesFilter(record)
        && ResultJson.decodeOffset(record.value()) >= firstOffset
        && !matchedRecords.isLoaded(record);
  }

  /** Subscriptions with other filters can have written to the topic. The key is the stream. */
  private boolean passesFilter(ConsumerRecord<byte[], byte[]> record) {
    StreamFilter filter = subscription.getFilter();
    if (record.key() == null
        || (filter.getUnlabelledOnly() && ResultJson.hasLabel(record.value()))) {
      return false;
    }
    if (SubscriptionRequests.countEntries(filter) == 0) {
      return true;
    }
    String stream = new String(record.key(), UTF_8);
    return filteredStreams.contains(stream)
        || filter.getPrefixesList().stream().anyMatch(stream::startsWith);
  }

  /** Returns whether the cluster has a result of this event that no other record stands for. */
  private boolean matchResult(byte[] result) {
    long hash = hashEvent(result);
    int index = findFirstIndex(hash);
    if (!hasUnmatchedResult(hash, index)) {
      return false;
    }
    exportedCounts[index]++;
    return true;
  }

  /** {@code index} is the result of {@link #findFirstIndex}. */
  private boolean hasUnmatchedResult(long hash, int index) {
    if (index == eventHashes.length || eventHashes[index] != hash) {
      return false;
    }
    int unmatchedIndex = index + exportedCounts[index];
    return unmatchedIndex < eventHashes.length && eventHashes[unmatchedIndex] == hash;
  }

  /** Returns the number of {@link #eventHashes} below {@code hash}. */
  private int findFirstIndex(long hash) {
    int startIndex = 0;
    int endIndex = eventHashes.length;
    while (startIndex < endIndex) {
      int middleIndex = (startIndex + endIndex) >>> 1;
      if (eventHashes[middleIndex] < hash) {
        startIndex = middleIndex + 1;
      } else {
        endIndex = middleIndex;
      }
    }
    return startIndex;
  }

  private boolean skipIfExported(byte[] result) {
    int index = findFirstIndex(hashEvent(result));
    if (exportedCounts[index] == 0) {
      return false;
    }
    exportedCounts[index]--;
    skippedCount++;
    return true;
  }

  private static long hashEvent(byte[] result) {
    ByteBuffer fields = ResultJson.viewEventFields(result);
    return Hashing.farmHashFingerprint64().hashBytes(fields).asLong();
  }
}
