package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.BacklogCheck;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Stops an export whose committed results Kafka has truncated. It samples the end offsets of the
 * topic on its own thread, and validates them against each later leader's log. The export stores
 * the last valid sample with its position, so a restart reports the same loss.
 */
final class TruncationMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final KafkaClients kafka;
  private final Admin admin;
  private final String topic;
  private final Uuid topicId;
  private final Lock refreshLock = new ReentrantLock();
  private final Thread thread;
  private volatile TopicSample sample;
  private volatile @Nullable RuntimeException failure;

  /** Validates {@code storedEndOffsets}, which are those of an earlier {@link TopicSample}. */
  TruncationMonitor(ExportServices services, ByteString storedEndOffsets)
      throws InterruptedException {
    this.kafka = services.kafka();
    this.admin = services.admin();
    this.topic = services.options().topic();
    this.topicId = services.binding().getDestination().topicId();
    this.sample = new TopicSample(storedEndOffsets, ByteString.EMPTY);
    refreshEndOffsets();
    this.thread = Thread.ofPlatform().daemon().name("kafka-truncation").start(this::repeatRefresh);
  }

  /** Returns the last sample. Throws after a loss. */
  TopicSample getSample() {
    RuntimeException refreshFailure = failure;
    if (refreshFailure != null) {
      throw refreshFailure;
    }
    return sample;
  }

  /** Replaces the sample, unless the topic no longer has the records below it. */
  void refreshEndOffsets() throws InterruptedException {
    refreshLock.lockInterruptibly();
    try {
      var description = KafkaClients.describeTopic(admin, topic);
      if (!description.topicId().equals(topicId)) {
        throw new IllegalArgumentException(
            "topic '%s' was deleted and created again, so the exported results are lost; to continue with the new topic, run the export once with --move"
                .formatted(topic));
      }
      int partitionCount = description.partitions().size();
      TopicInspector inspector = new TopicInspector(admin, topic, topicId);
      Map<Integer, OffsetAndMetadata> ends =
          KafkaClients.awaitResult(inspector.requestEndOffsets(IntStream.range(0, partitionCount)));
      List<Long> lastStableOffsets = inspector.fetchStableOffsets(partitionCount);
      TopicPosition endOffsets = loadOffsets(inspector, sample.endOffsets(), partitionCount);
      TopicPosition stableOffsets = loadOffsets(inspector, sample.stableOffsets(), partitionCount);
      for (int partition = 0; partition < partitionCount; partition++) {
        OffsetAndMetadata end = Objects.requireNonNull(ends.get(partition));
        OffsetAndMetadata previous = endOffsets.getNextOffset(partition);
        advanceEndOffset(inspector, endOffsets, partition, end);
        long lastStableOffset = lastStableOffsets.get(partition);
        // Before its first transaction, the writer has no open one.
        if (sample.stableOffsets().isEmpty() || lastStableOffset >= end.offset()) {
          stableOffsets.setNextOffset(partition, end);
        } else if (lastStableOffset >= previous.offset()) {
          stableOffsets.setNextOffset(partition, previous);
        }
      }
      sample =
          new TopicSample(
              TopicSample.encodeOffsets(endOffsets), TopicSample.encodeOffsets(stableOffsets));
    } finally {
      refreshLock.unlock();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** A topic that was created again starts without offsets. */
  static TopicPosition loadOffsets(TopicInspector topic, ByteString cursor, int partitionCount) {
    TopicPosition offsets = new TopicPosition(topic.getTopicId());
    offsets.loadCursor(cursor);
    while (offsets.getPartitionCount() < partitionCount) {
      offsets.addPartition(0);
    }
    return offsets;
  }

  private void advanceEndOffset(
      TopicInspector inspector, TopicPosition offsets, int partition, OffsetAndMetadata end)
      throws InterruptedException {
    OffsetAndMetadata previous = offsets.getNextOffset(partition);
    int epochIncrease = TopicPosition.getEpoch(end) - TopicPosition.getEpoch(previous);
    if (epochIncrease > 0 && previous.offset() > 0) {
      Optional<OffsetAndMetadata> divergence =
          BacklogCheck.findDivergence(
              kafka, inspector, partition, previous, new OffsetAndMetadata(0));
      if (divergence.isPresent()) {
        throw new IllegalArgumentException(
            "topic '%s', partition %d: Kafka truncated the log to offset %d, as an unclean leader election does; the exported results through at least its offset %d are lost. To continue without those that the subscription has released, run the export once with --reconcile"
                .formatted(topic, partition, divergence.get().offset(), previous.offset() - 1));
      }
    }
    // A former leader can still answer.
    if (epochIncrease >= 0) {
      offsets.setNextOffset(partition, end);
    }
  }

  private void repeatRefresh() {
    try {
      while (true) {
        Thread.sleep(SAMPLE_INTERVAL);
        try {
          refreshEndOffsets();
        } catch (RetriableException _) {
          // The writer and the connection probe report an outage.
        }
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    } catch (RuntimeException e) {
      failure = e;
    }
  }
}
