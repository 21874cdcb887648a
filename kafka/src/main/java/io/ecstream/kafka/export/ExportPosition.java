package io.ecstream.kafka.export;

import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.protocol.StreamShards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The last {@link PositionRecord} of each shard of an export. */
final class ExportPosition {
  static final int SHARD_COUNT = 8;
  static final int ALL_SHARDS = (1 << SHARD_COUNT) - 1;

  private final Map<Integer, PositionRecord> records = new HashMap<>();

  /** Those that follow the last of {@link #records} in the topic. */
  private final List<StreamClaim> laterClaims = new ArrayList<>();

  private int writerLimit = 1;
  private long otherEndOffset;

  /**
   * Does not depend on the partition count, which can grow. If that is a multiple of the shard
   * count, each partition has the results of one shard.
   */
  static int computeShard(byte[] key) {
    return StreamShards.computeShard(key, key.length, SHARD_COUNT);
  }

  /** Applies a record that follows all earlier ones in the topic. */
  void applyRecord(PositionRecord record) {
    record.listShards().forEach(shard -> records.put(shard, record));
    writerLimit = record.writerLimit();
    laterClaims.clear();
  }

  /** Applies a claim that follows all earlier records in the topic. */
  void applyClaim(StreamClaim claim) {
    laterClaims.add(claim);
  }

  /** Returns the claims after the position's last record; all of them for an empty position. */
  List<StreamClaim> getLaterClaims() {
    return laterClaims;
  }

  /** Applies the last exported result of another subscription. */
  void applyOtherResult(byte[] result) {
    otherEndOffset = Math.max(otherEndOffset, ResultJson.decodeOffset(result) + 1);
  }

  /** Adds what is missing from {@code earlier}, which has the preceding records of the topic. */
  void addEarlierRecords(ExportPosition earlier) {
    if (isEmpty()) {
      writerLimit = earlier.writerLimit;
      laterClaims.addAll(earlier.laterClaims);
    }
    earlier.records.forEach(records::putIfAbsent);

    otherEndOffset = Math.max(otherEndOffset, earlier.otherEndOffset);
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  /** Omits the records that have no owner. */
  List<PositionOwner> listOwners() {
    return records.values().stream().map(PositionRecord::owner).filter(Objects::nonNull).toList();
  }

  boolean lacksOwner() {
    return records.values().stream().anyMatch(record -> record.owner() == null);
  }

  boolean belongsToOtherCluster(String clusterId) {
    return listOwners().stream().anyMatch(owner -> !owner.clusterId().equals(clusterId));
  }

  void replaceHeaders(PositionOwner owner, PositionHistory history) {
    records.replaceAll((_, record) -> record.withHeaders(owner, history));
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
