package io.ecstream.kafka;

import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;

/** The last {@link PositionRecord} of each shard of an export. */
final class ExportPosition {
  static final int SHARD_COUNT = 8;
  static final int ALL_SHARDS = (1 << SHARD_COUNT) - 1;

  private final Map<Integer, PositionRecord> records = new HashMap<>();
  private final Set<PositionOwner> otherOwners = new HashSet<>();
  private int writerLimit = 1;
  private long otherEndOffset;

  /**
   * Does not depend on the partition count, which can grow. If that is a multiple of the shard
   * count, each partition has the results of one shard.
   */
  static int computeShard(byte[] key) {
    return Utils.toPositive(Utils.murmur2(key)) % SHARD_COUNT;
  }

  /** Applies a record that follows all earlier ones in the topic. */
  void applyRecord(PositionRecord record) {
    record.listShards().forEach(shard -> records.put(shard, record));
    writerLimit = record.writerLimit();
  }

  /** Applies the last exported result of another subscription. */
  void applyOtherResult(byte[] result) {
    otherEndOffset = Math.max(otherEndOffset, ResultJson.decodeOffset(result) + 1);
  }

  /** Applies the owner of another subscription's position. */
  void applyOtherOwner(PositionOwner owner) {
    otherOwners.add(owner);
  }

  /** Adds what is missing from {@code earlier}, which has the preceding records of the topic. */
  void addEarlierRecords(ExportPosition earlier) {
    if (isEmpty()) {
      writerLimit = earlier.writerLimit;
    }
    earlier.records.forEach(records::putIfAbsent);
    otherOwners.addAll(earlier.otherOwners);
    otherEndOffset = Math.max(otherEndOffset, earlier.otherEndOffset);
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  /** Omits the records of earlier releases, which have no owner. */
  List<PositionOwner> listOwners() {
    return records.values().stream().map(PositionRecord::owner).filter(Objects::nonNull).toList();
  }

  Optional<String> findOtherClusterId(String clusterId) {
    return listOwners().stream()
        .map(PositionOwner::clusterId)
        .filter(candidate -> !candidate.equals(clusterId))
        .findAny();
  }

  /** Sets the owner of every record. Returns whether that changes one of {@code share}. */
  boolean assignOwner(PositionOwner owner, Assignment share) {
    boolean isChanged =
        share.listShards(SHARD_COUNT).anyMatch(shard -> !owner.equals(getRecord(shard).owner()));
    records.replaceAll((_, record) -> record.withOwner(owner));
    return isChanged;
  }

  /**
   * Returns {@link PositionOwner#unmarkedEndOffset} for the cluster that continues or replaces this
   * position.
   *
   * @param defaultOffset the result if no record is known to be of that cluster
   */
  long computeUnmarkedEndOffset(String clusterId, long defaultOffset) {
    if (isEmpty() || findOtherClusterId(clusterId).isPresent()) {
      return otherOwners.stream()
          .filter(owner -> owner.clusterId().equals(clusterId))
          .mapToLong(PositionOwner::unmarkedEndOffset)
          .max()
          .orElse(defaultOffset);
    }
    return records.values().stream()
        .mapToLong(
            record ->
                record.owner() == null
                    ? Math.max(record.getNextOffset(), defaultOffset)
                    : record.owner().unmarkedEndOffset())
        .max()
        .orElseThrow();
  }

  boolean isReconciling() {
    return records.values().stream().anyMatch(record -> record.history().isReconciling());
  }

  boolean hasEveryShard() {
    return records.size() == SHARD_COUNT;
  }

  int getWriterLimit() {
    return writerLimit;
  }

  /** For an empty position, returns the offset after any other subscription's last result, or 0. */
  long getOtherEndOffset() {
    return otherEndOffset;
  }

  long getNextOffset(int shard) {
    return getRecord(shard).getNextOffset();
  }

  long getLowestNextOffset(Assignment share) {
    return share.listShards(SHARD_COUNT).mapToLong(this::getNextOffset).min().orElseThrow();
  }

  /** Returns the record of the shard that is furthest ahead. */
  PositionRecord getHighestRecord() {
    return records.values().stream()
        .max(Comparator.comparingLong(PositionRecord::getNextOffset))
        .orElseThrow();
  }

  /** Returns records that repeat the position of the shards of {@code share}. */
  List<PositionRecord> copyRecords(Assignment share, int newWriterLimit) {
    if (newWriterLimit == 1) {
      return List.of(getRecord(0));
    }
    return share
        .listShards(SHARD_COUNT)
        .mapToObj(
            shard ->
                new PositionRecord(
                    1 << shard,
                    newWriterLimit,
                    getRecord(shard).lastResult(),
                    getRecord(shard).owner(),
                    getRecord(shard).history()))
        .toList();
  }

  PositionRecord getRecord(int shard) {
    return Objects.requireNonNull(records.get(shard), "the position topic lacks a shard's record");
  }
}
