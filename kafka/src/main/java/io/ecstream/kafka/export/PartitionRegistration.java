package io.ecstream.kafka.export;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.jspecify.annotations.Nullable;

/**
 * Orders the first writes of one transaction, so that only one broker at a time adds partitions to
 * it.
 *
 * <p>A broker registers a partition with the coordinator when the transaction first writes to it.
 * The coordinator refuses that while it stores another broker's registration, and by default the
 * refused broker retries after 20 ms. Concurrent first writes to n brokers thus take about 20 * (n
 * - 1) ms. So each leader gets the first record of each of its partitions in a round of its own.
 * The leader of the position topic needs no round: it registers last, with the remaining records.
 *
 * <p>Outdated leaders only cost time.
 */
final class PartitionRegistration {
  private final int[] leaderIds;
  private final BitSet partitionsWithoutRound = new BitSet();
  private final Map<Integer, List<ProducerRecord<byte[], byte[]>>> roundsByLeaderId =
      new HashMap<>();

  /** {@code partitions} are all those of the result topic, in any order. */
  PartitionRegistration(List<PartitionInfo> partitions, @Nullable Node positionLeader) {
    this.leaderIds = new int[partitions.size()];
    for (PartitionInfo info : partitions) {
      leaderIds[info.partition()] = getId(info.leader());
      partitionsWithoutRound.set(info.partition(), getId(info.leader()) != getId(positionLeader));
    }
  }

  /** Returns the partition that Kafka's producer selects for {@code key}. */
  int computePartition(byte[] key) {
    return ParallelSender.computePartition(key, leaderIds.length);
  }

  /** Returns whether a write to {@code partition} could collide with another registration. */
  boolean needsRound(int partition) {
    return partitionsWithoutRound.get(partition);
  }

  /** Returns whether any partition {@link #needsRound}. */
  boolean hasPartitionWithoutRound() {
    return !partitionsWithoutRound.isEmpty();
  }

  /** {@code record} is the transaction's first of {@code partition}. */
  void addToRound(int partition, ProducerRecord<byte[], byte[]> record) {
    partitionsWithoutRound.clear(partition);
    roundsByLeaderId.computeIfAbsent(leaderIds[partition], _ -> new ArrayList<>()).add(record);
  }

  /** Removes and returns the records of each round. */
  List<List<ProducerRecord<byte[], byte[]>>> takeRounds() {
    var rounds = List.copyOf(roundsByLeaderId.values());
    roundsByLeaderId.clear();
    return rounds;
  }

  private static int getId(@Nullable Node leader) {
    return Objects.requireNonNullElse(leader, Node.noNode()).id();
  }
}
