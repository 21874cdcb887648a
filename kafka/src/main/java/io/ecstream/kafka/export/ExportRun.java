package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientException;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.transaction.TransactionInspector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/**
 * Writes a subscription's results of some shards to a topic, exactly once for {@code
 * read_committed} consumers. Each transaction also writes the last result that it has passed to the
 * {@link PositionTopic}. The run's shards of the subscription are committed afterwards, so after a
 * kill the last commit of each is at or before its position in Kafka.
 */
final class ExportRun implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The checks that run while results are copied. */
  private record Monitors(
      CompactionCheck compaction, TruncationMonitor truncation, BindingMonitor binding) {}

  private final ExportServices services;
  private final ExportOptions options;
  private final ConnectorListener listener;
  private final Assignment share;
  private final TransactionWriter writer;

  ExportRun(ExportServices services, Assignment share) throws InterruptedException {
    this.services = services;
    this.options = services.options();
    this.listener = services.listener();
    this.share = share;
    this.writer =
        new TransactionWriter(
            services.kafka(),
            KafkaClients.describeTopic(services.admin(), options.topic()),
            share,
            services.positionTopic());
  }

  /** Loads the classes and metadata that the first transaction would wait for. */
  void loadMetadata() {
    writer.loadMetadata();
  }

  /** Fences earlier runs, and returns once all results below {@code endOffset} are in Kafka. */
  void exportResults(long endOffset) throws InterruptedException {
    CompactionCheck compactionCheck = new CompactionCheck(services.admin(), options.topic());
    compactionCheck.checkTopic();
    PositionCheck check = PositionCheck.create(services, acquireShards());
    try {
      check.checkPosition(writer);
      services.binding().bindSubscription(check.subscription());
      ByteString endOffsets = check.position().getHighestRecord().history().sample().endOffsets();
      try (TruncationMonitor monitor = new TruncationMonitor(services, endOffsets);
          Subscriber subscriber = check.openSubscriber(services.subscription(), share);
          BindingMonitor binding = new BindingMonitor(services.binding(), check.subscription())) {
        new AbortedResults(services, check, share).rewriteResults(writer, monitor.getSample());
        copyResults(subscriber, endOffset, check, new Monitors(compactionCheck, monitor, binding));
      }
    } catch (ClientException e) {
      throw check.translateFailure(e);
    }
    if (!share.equals(Assignment.ALL)) {
      services.subscription().waitForPosition(endOffset);
    }
  }

  void migratePosition() throws InterruptedException {
    PositionMigration migration = new PositionMigration(services);
    migration.migratePosition(PositionCheck.create(services, acquireShards()), writer);
  }

  /** {@code writeListener} runs before the first write. */
  void reconcileTopic(ExportOptions.Reconcile action, Runnable writeListener)
      throws InterruptedException {
    PositionCheck check = PositionCheck.create(services, acquireShards());
    if (!services.binding().isReplaced(check.subscription())) {
      services.binding().bindSubscription(check.subscription());
    }
    check.reportGap(listener);
    try {
      new Reconciler(services, check, action).reconcileTopic(writer, writeListener);
    } catch (ClientException e) {
      throw check.translateFailure(e);
    }
  }

  @Override
  public void close() {
    writer.close();
  }

  private ExportPosition acquireShards() throws InterruptedException {
    return new WriterFencing(services).acquireShards(writer, this::raiseWriterLimit);
  }

  private int raiseWriterLimit(int writerCount) throws InterruptedException {
    try (ExportRun soleRun = new ExportRun(services, Assignment.ALL)) {
      ExportPosition position = soleRun.acquireShards();
      PositionCheck.create(services, position).checkPosition(soleRun.writer);
      int writerLimit = Math.max(writerCount, position.getWriterLimit());
      soleRun.writer.writePositions(position.copyRecords(Assignment.ALL, writerLimit));
      return writerLimit;
    }
  }

  // A lost commit of the subscription only delays the release of results until the next one.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyResults(
      Subscriber subscriber, long endOffset, PositionCheck check, Monitors monitors)
      throws InterruptedException {
    ExportPosition position = check.position();
    TruncationMonitor monitor = monitors.truncation();
    ShardSelection selection = new ShardSelection(position, share, check.owner());
    // The cluster advances no shard past lost events, nor the samples of a writer without results.
    AtomicBoolean needsOffsetRecord = new AtomicBoolean(!share.equals(Assignment.ALL));
    ResultRecords records =
        new ResultRecords(
            subscriber,
            options.topic(),
            check.createResultHeaders(services.positionTopic()),
            endOffset,
            selection::includesResult,
            _ -> false,
            loss -> {
              needsOffsetRecord.set(true);
              listener.onSkip(loss);
            });
    long nextOffset = subscriber.getNextOffset();
    long committedOffset = -1;
    boolean isReadable = KafkaClients.hasReadPermission(services.admin(), options.topic());
    BiFunction<byte[], TopicSample, List<PositionRecord>> createPositions =
        (result, sample) ->
            List.of(
                selection.createPositionRecord(
                    result,
                    new PositionHistory(
                        subscriber.getHistoryToken(),
                        isReadable ? sample : sample.omitStableOffsets(),
                        false)));
    byte[] lastResult = null;
    TopicSample storedSample = TopicSample.EMPTY;
    while (true) {
      // A commit defers an interrupt, and a poll with a backlog does not block.
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      TopicSample sample = monitor.getSample();
      monitors.binding().setExportedOffset(nextOffset);
      long releasableOffset = monitors.binding().getReleasableOffset();
      if (releasableOffset > committedOffset) {
        committedOffset = releasableOffset;
        subscriber.commitAsync(committedOffset);
      }
      monitors.compaction().checkTopicPeriodically();
      if (records.pollRecords(POLL_TIMEOUT)) {
        TransactionWriter.Transaction transaction =
            writer.writeTransaction(records, last -> createPositions.apply(last, sample));
        lastResult = transaction.lastResult();
        storedSample = sample;
        nextOffset = ResultJson.decodeOffset(lastResult) + 1;
        transaction.reportCommit(listener);
        if (!isReadable) {
          waitForMarkers();
        }
        continue;
      }
      long passedOffset = Math.min(subscriber.getNextOffset(), endOffset);
      boolean hasNewOffset = passedOffset > nextOffset && needsOffsetRecord.getAndSet(false);
      if (hasNewOffset) {
        lastResult = ResultJson.encodeOffset(passedOffset - 1);
        nextOffset = passedOffset;
      }
      if (records.isExhausted()) {
        if (lastResult != null) {
          monitor.refreshEndOffsets();
          writer.writePositions(createPositions.apply(lastResult, monitor.getSample()));
        }
        services.binding().bindSubscription(check.subscription());
        subscriber.commit(nextOffset);
        return;
      }
      if (lastResult != null && (hasNewOffset || !sample.equals(storedSample))) {
        // Without further results, no position would have the end offsets after the last ones.
        writer.writePositions(createPositions.apply(lastResult, sample));
        storedSample = sample;
      }
    }
  }

  /**
   * Without Read, {@link AbortedResults} cannot recover a commit whose marker is lost, so no
   * further transaction may abort it.
   */
  private void waitForMarkers() throws InterruptedException {
    TransactionInspector.inspectTopic(services.admin(), options.topic())
        .waitForMarkers(services.kafka().getMarkerTimeout());
  }
}
