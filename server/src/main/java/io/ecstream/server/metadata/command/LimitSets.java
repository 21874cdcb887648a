package io.ecstream.server.metadata.command;

import io.ecstream.config.SubscriptionRequests;
import io.ecstream.server.wire.HistoryTier;
import io.ecstream.server.wire.MetadataLimits;
import io.grpc.Status;
import java.time.Duration;

/**
 * The values of {@link MetadataLimits}. Every controller, source and sink keeps the metadata on its
 * heap, and a controller has 512 MiB for it, its snapshots and the Raft log's cache. Each proposal
 * carries its limits, so a release may change {@link #createCurrent} without changing the effect of
 * stored proposals. See journal/metadata-limits.md.
 */
public final class LimitSets {
  /**
   * Every controller, source and sink keeps the retained spans on its heap and in snapshots. The
   * backlog bound alone allows a million of them if each has one event.
   */
  public static final int MAX_RETAINED_SPANS = 100_000;

  /** Consensus drops a proposal of 4 MiB, which would block every later command of its node. */
  public static final int MAX_COMMAND_BYTES = 3 << 20;

  public static final long MAX_PRODUCER_BYTES_AT_OPEN = 16 << 20;

  private static final long MAX_PRODUCER_BYTES = 20 << 20;
  private static final int MAX_DELETED_PRODUCERS = 1_000_000;
  private static final int MAX_SUBSCRIPTIONS = 4096;
  private static final long MAX_IMPORT_BYTES = 8 << 20;
  private static final int MAX_CHANGE_RECEIPTS = 1024;
  private static final int MAX_REFUSED_CHANGES = 65_536;
  private static final int MAX_PERMANENT_TOKENS = 1_000_000;
  private static final int MAX_RECENT_TOKENS = 4096;
  private static final long MAX_JOB_BYTES = 8 << 20;
  public static final long MAX_HISTORY_BYTES = 2 << 20;
  public static final long MAX_HISTORY_TABLE_BYTES = 256 << 20;
  public static final int MAX_ROW_RANGES = 250_000;
  private static final int MAX_RESULT_SPANS = 1 << 17;
  private static final long MIN_RESULT_SPAN_BYTES = 64 << 10;

  /** Applies to a proposal without limits. Part of the stored format: never change it. */
  public static final MetadataLimits FORMAT_1 =
      MetadataLimits.newBuilder()
          .setMaxProducerBytesAtOpen(Long.MAX_VALUE)
          .setMaxProducerBytes(Long.MAX_VALUE)
          .setMaxSubscriptions(Integer.MAX_VALUE)
          .setMaxImportBytes(Long.MAX_VALUE)
          .setMaxBatchesAtImport(Integer.MAX_VALUE)
          .setMaxBacklogBytesAtImport(Long.MAX_VALUE)
          .setMaxRowRanges(Integer.MAX_VALUE)
          .setResultSpanBytes(64 << 10)
          .build();

  /**
   * Applies to the configured subscriptions, which the configuration has limited. Never change it.
   */
  public static final MetadataLimits DEFINITION =
      FORMAT_1.toBuilder().setMaxFilterBytes(Long.MAX_VALUE).build();

  private LimitSets() {}

  /** Returns the limits that this release proposes. */
  public static MetadataLimits createCurrent(long maxBacklogBytes) {
    return MetadataLimits.newBuilder()
        .setMaxProducerBytesAtOpen(MAX_PRODUCER_BYTES_AT_OPEN)
        .setMaxProducerBytes(MAX_PRODUCER_BYTES)
        .setMaxDeletedProducers(MAX_DELETED_PRODUCERS)
        .setMaxSubscriptions(MAX_SUBSCRIPTIONS)
        .setMaxFilterBytes(SubscriptionRequests.MAX_FILTER_BYTES)
        .setMaxImportBytes(MAX_IMPORT_BYTES)
        .setMaxBatchesAtImport(MAX_RETAINED_SPANS)
        .setMaxBacklogBytesAtImport(maxBacklogBytes)
        .setMaxRowRanges(MAX_ROW_RANGES)
        .setMaxChangeReceipts(MAX_CHANGE_RECEIPTS)
        .setMaxRefusedChanges(MAX_REFUSED_CHANGES)
        .setCountsCopiesByHost(true)
        .setMaxPermanentTokens(MAX_PERMANENT_TOKENS)
        .setVerifiesDeletionEpoch(true)
        .setRecordsFencedOwners(true)
        .setMaxRecentTokens(MAX_RECENT_TOKENS)
        .setMaxJobBytes(MAX_JOB_BYTES)
        .setMaxHistoryBytes(MAX_HISTORY_BYTES)
        .setMaxHistoryTableBytes(MAX_HISTORY_TABLE_BYTES)
        .addHistoryTiers(createTier(Duration.ofSeconds(10), Duration.ofHours(1)))
        .addHistoryTiers(createTier(Duration.ofMinutes(10), Duration.ofDays(7)))
        .setResultSpanBytes(Math.max(MIN_RESULT_SPAN_BYTES, maxBacklogBytes / MAX_RESULT_SPANS))
        .build();
  }

  /** Returns false for a proposal from before format version 3, which must keep its effect. */
  public static boolean rejectsStaleCommands(MetadataLimits limits) {
    return limits.getMaxRecentTokens() > 0;
  }

  /** Clients would retry RESOURCE_EXHAUSTED until their timeout, and report an unknown outcome. */
  public static Outcome createRefusal(String description) {
    return new Outcome.Failed(Status.OUT_OF_RANGE.withDescription(description));
  }

  private static HistoryTier createTier(Duration interval, Duration retention) {
    return HistoryTier.newBuilder()
        .setIntervalMillis(interval.toMillis())
        .setRetentionMillis(retention.toMillis())
        .build();
  }
}
