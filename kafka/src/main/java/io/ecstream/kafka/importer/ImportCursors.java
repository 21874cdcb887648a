package io.ecstream.kafka.importer;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.SharedCall;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.kafka.sharing.GroupId;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * The stored position of an import: an {@link ImportOrigin}, and a {@link TopicPosition} for each
 * shard. Partition p belongs to shard p modulo {@link #SHARD_COUNT}. Thread-safe.
 */
public final class ImportCursors implements AutoCloseable {
  static final int SHARD_COUNT = TopicPosition.SHARD_COUNT;

  private final ClientConfig cluster;
  private final String producerId;
  private final TopicInspector topic;
  private final ProducerInspector inspector;

  public ImportCursors(ClientConfig cluster, TopicInspector topic, String producerId) {
    this.cluster = cluster;
    this.producerId = producerId;
    this.topic = topic;
    this.inspector = new ProducerInspector(cluster);
  }

  /** Returns the offset of the first record of each partition that is not committed yet. */
  public List<Long> fetchNextOffsets() throws InterruptedException {
    CommittedState state = inspector.fetchState(producerId);
    Optional<ImportOrigin> origin = ImportOrigin.parseCursor(state.cursor());
    List<TopicPosition> positions = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      positions.add(
          origin.isEmpty()
              ? loadPosition(state.cursor())
              : loadShardPosition(origin.get(), fetchShardState(origin.get(), shard).cursor()));
    }
    int partitionCount = topic.fetchPartitionCount();
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> getOffset(positions.get(partition % SHARD_COUNT), partition))
        .toList();
  }

  /**
   * Returns the offset at which the import started in each partition. That is 0 if its own producer
   * id has events: those precede the origin, and their import always started at the earliest
   * record.
   */
  List<Long> fetchStartOffsets(int partitionCount) throws InterruptedException {
    CommittedState state = inspector.fetchState(producerId);
    TopicPosition start =
        ImportOrigin.parseCursor(state.cursor())
            .filter(_ -> state.committedSequence() == 0)
            .map(origin -> loadPosition(origin.startCursor()))
            .orElseGet(() -> new TopicPosition(topic.getTopicId()));
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> getOffset(start, partition))
        .toList();
  }

  @Override
  public void close() {
    inspector.close();
  }

  TopicInspector getTopic() {
    return topic;
  }

  GroupId getGroupId(ImportOrigin origin) {
    return new GroupId(producerId, origin.token());
  }

  List<Long> fetchEndOffsets() throws InterruptedException {
    return topic.fetchOffsets(topic.fetchPartitionCount(), OffsetSpec.latest());
  }

  /** Returns the stored origin. The first call stores one, and fences an earlier release. */
  ImportOrigin prepareOrigin(KafkaClients kafka, StartPosition start, ConnectorListener listener)
      throws InterruptedException {
    return prepareOrigin(
        () ->
            ImportOrigin.createAt(new SecureRandom().nextLong(), fetchStartPosition(kafka, start)),
        () -> reportIgnoredStart(start, listener));
  }

  /** Calls {@code onUsedId} instead of {@code createOrigin} if the producer id has offsets. */
  ImportOrigin prepareOrigin(SharedCall.Call<ImportOrigin> createOrigin, Runnable onUsedId)
      throws InterruptedException {
    // The call can read the whole topic. Processes that repeated it would fence each other for
    // ever.
    ImportOrigin newOrigin = null;
    while (true) {
      Optional<ImportOrigin> stored = findOrigin(inspector.fetchState(producerId));
      if (stored.isPresent()) {
        onUsedId.run();
        return stored.get();
      }
      try (Producer producer = Producer.open(cluster, producerId)) {
        CommittedState state =
            new CommittedState(producerId, producer.getCommittedSequence(), producer.getCursor());
        if (findOrigin(state).isEmpty()) {
          TopicPosition position = new TopicPosition(topic.getTopicId());
          ImportOrigin origin;
          if (ImportOrigin.parseCursor(state.cursor()).isEmpty()
              && position.loadCursor(state.cursor())) {
            onUsedId.run();
            origin = ImportOrigin.createAt(new SecureRandom().nextLong(), position);
          } else {
            if (newOrigin == null) {
              newOrigin = createOrigin.fetchValue();
            }
            origin = newOrigin;
          }
          producer.commitCursor(origin.toCursor());
          return origin;
        }
      } catch (ProducerFencedException _) {
        // Another process is storing an origin.
      }
    }
  }

  /** Throws unless {@code origin} is stored. A later import would not find its shards' cursors. */
  void checkOrigin(ImportOrigin origin) throws InterruptedException {
    if (!ImportOrigin.parseCursor(inspector.fetchState(producerId).cursor())
        .equals(Optional.of(origin))) {
      throw new IllegalArgumentException(
          "the cluster no longer has the offsets of producer id '%s': it was restored from a backup before the import's first start, or the id was deleted; run the import again, with a --from that includes the lost events"
              .formatted(producerId));
    }
  }

  TopicPosition loadShardPosition(ImportOrigin origin, ByteString shardCursor) {
    return loadPosition(
        shardCursor.isEmpty()
            ? origin.startCursor()
            : MovedCursor.parseCursor(shardCursor).map(MovedCursor::position).orElse(shardCursor));
  }

  IllegalArgumentException createNoOffsetsException() {
    return new IllegalArgumentException(
        "producer id '%s' has no offsets of topic '%s' in cluster %s; check --config and --producer-id"
            .formatted(producerId, topic.getName(), cluster.clusterId()));
  }

  /** Returns empty if a new origin may replace the cursor of {@code state}. */
  private Optional<ImportOrigin> findOrigin(CommittedState state) {
    Optional<ImportOrigin> origin = ImportOrigin.parseCursor(state.cursor());
    if (new TopicPosition(topic.getTopicId())
        .loadCursor(origin.map(ImportOrigin::startCursor).orElse(state.cursor()))) {
      return origin;
    }
    // Even an origin without events can have a running import, whose shards only its token names.
    if (origin.isPresent() || state.committedSequence() > 0) {
      throw new IllegalArgumentException(
          "producer id '%s' is used for the events of another input, such as an earlier topic named '%s' or one of another Kafka cluster; pass an unused --producer-id"
              .formatted(producerId, topic.getName()));
    }
    return Optional.empty();
  }

  private TopicPosition fetchStartPosition(KafkaClients kafka, StartPosition start)
      throws InterruptedException {
    TopicPosition position = new TopicPosition(topic.getTopicId());
    start.fetchOffsets(kafka, topic, topic.fetchPartitionCount()).forEach(position::addPartition);
    position.addMissingEpochs(
        KafkaClients.awaitResult(
            topic.requestEndOffsets(IntStream.range(0, position.getPartitionCount()))));
    return position;
  }

  private void reportIgnoredStart(StartPosition start, ConnectorListener listener) {
    if (!start.equals(StartPosition.EARLIEST)) {
      listener.onWarning(
          "producer id '%s' continues at its offsets; --from applies only to an unused --producer-id"
              .formatted(producerId));
    }
  }

  private CommittedState fetchShardState(ImportOrigin origin, int shard)
      throws InterruptedException {
    return inspector.fetchState(getGroupId(origin).getShardProducerId(shard));
  }

  private TopicPosition loadPosition(ByteString cursor) {
    TopicPosition position = new TopicPosition(topic.getTopicId());
    if (!position.loadCursor(cursor)) {
      throw createNoOffsetsException();
    }
    return position;
  }

  /** A partition that is newer than {@code position} starts at offset 0. */
  private static long getOffset(TopicPosition position, int partition) {
    return partition < position.getPartitionCount()
        ? position.getNextOffset(partition).offset()
        : 0;
  }
}
