package io.ecstream.kafka.importer;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import java.util.Objects;

/**
 * Hands an import over from {@code previousCluster}. It fences each shard there and replaces its
 * cursor with a {@link MovedCursor}, so no record is an event of both clusters. A run that is
 * interrupted can be repeated.
 */
record ImportMove(ClientConfig previousCluster, ClientConfig nextCluster, String producerId) {
  /** Returns the origin in the next cluster. Only the call that stores it contacts the previous. */
  ImportOrigin prepareOrigin(ImportCursors nextCursors) throws InterruptedException {
    String previousId = Objects.requireNonNull(previousCluster.clusterId());
    String nextId = Objects.requireNonNull(nextCluster.clusterId());
    if (previousId.equals(nextId)) {
      throw new IllegalArgumentException(
          "--move-from and --config both have cluster %s, expected two clusters".formatted(nextId));
    }
    ImportOrigin origin =
        nextCursors.prepareOrigin(
            () -> moveShards(nextCursors.getTopic(), previousId, nextId), () -> {});
    if (!origin.isMovedFrom(previousId)) {
      throw new IllegalArgumentException(
          "--move-from: cluster %s already has other offsets of producer id '%s'; stop that import, and run 'ecstream producer delete --allow-reuse %2$s' there"
              .formatted(nextId, producerId));
    }
    return origin;
  }

  /** Returns an origin at the final offsets of all shards. */
  private ImportOrigin moveShards(TopicInspector topic, String previousId, String nextId)
      throws InterruptedException {
    try (ImportCursors cursors = new ImportCursors(previousCluster, topic, producerId)) {
      cursors.fetchNextOffsets(); // Throws before a producer id of another input is fenced.
      ImportOrigin origin =
          cursors.prepareOrigin(
              () -> {
                throw cursors.createNoOffsetsException();
              },
              () -> {});
      TopicPosition position = new TopicPosition(topic.getTopicId());
      for (int shard = 0; shard < ImportCursors.SHARD_COUNT; shard++) {
        MovedCursor moved = moveShard(cursors, origin, shard, nextId);
        if (!moved.clusterId().equals(nextId)) {
          throw moved.createException(producerId);
        }
        position.copyShard(cursors.loadShardPosition(origin, moved.position()), shard);
      }
      return origin.createMoved(previousId, position);
    }
  }

  private MovedCursor moveShard(
      ImportCursors cursors, ImportOrigin origin, int shard, String nextId)
      throws InterruptedException {
    while (true) {
      try (Producer producer =
          Producer.open(previousCluster, cursors.getGroupId(origin).getShardProducerId(shard))) {
        ByteString cursor = producer.getCursor();
        MovedCursor moved =
            MovedCursor.parseCursor(cursor)
                .orElseGet(
                    () -> MovedCursor.createAt(nextId, cursors.loadShardPosition(origin, cursor)));
        producer.commitCursor(moved.toCursor());
        return moved;
      } catch (ProducerFencedException _) {
        // The running import has opened the shard again.
      }
    }
  }
}
