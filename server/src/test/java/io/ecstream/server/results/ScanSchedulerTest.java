package io.ecstream.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleExecutor;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.storage.NodeStorage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** In each step, results arrive, the due scans start, and their workers finish. */
class ScanSchedulerTest {
  private static final int BATCH_ROWS = 10_000;

  /** What one scan reads, rounded down. */
  private static final int BATCHES_PER_SCAN = 24;

  private static final long STEP_NANOS = 50_000_000;
  private static final ResultBatch BATCH = createBatch();

  /** Matches the first row of each micro-batch. */
  private static final class Cursor extends ScanCursor {
    boolean isReading = true;
    int maxSelectionBytes = 1 << 20;
    long resultCount;

    Cursor(long firstOffset) {
      super(new SubscriptionFilter(StreamFilter.newBuilder().addNames("a").build()), firstOffset);
    }

    @Override
    boolean isReady() {
      return isReading;
    }

    @Override
    int getMaxSelectionBytes() {
      return maxSelectionBytes;
    }

    @Override
    void handleSelection(FilterScan.Selection selection, long nowNanos) {
      resultCount += Columns.countResults(selection.results().getRows());
    }
  }

  private final List<Runnable> workerTasks = new ArrayList<>();
  private final Environment environment = createEnvironment();
  private final ResultStore store =
      new ResultStore(
          NodeStorage.open(environment, new SimulatedDisk(new SplittableRandom(1), 1 << 30))
              .resultLog(),
          () -> 0,
          List.of(),
          Long.MAX_VALUE,
          environment.getMemory(),
          Long.MAX_VALUE);
  private final ScanScheduler scheduler = new ScanScheduler(environment, store);
  private final List<Cursor> cursors = new ArrayList<>();
  private long endOffset;
  private long nowNanos;

  @Test
  void cursorsThatHaveCaughtUpShareOneScan() {
    for (int index = 0; index < 1000; index++) {
      addCursor(0);
    }
    runStep(1);

    startStep(3);

    assertThat(workerTasks).hasSize(1);
    finishScans();
    assertThat(cursors).allMatch(cursor -> cursor.resultCount == 4);
  }

  @Test
  void aCursorThatStopsReadingOrAcceptsLittleDelaysNoOther() {
    Cursor prompt = addCursor(0);
    Cursor stalled = addCursor(0);
    Cursor limited = addCursor(0);
    runStep(1);
    stalled.isReading = false;
    limited.maxSelectionBytes = 1;

    for (int step = 0; step < 20; step++) {
      stalled.isReading = step >= 15;
      runStep(4);
      assertThat(prompt.nextOffset).isEqualTo(endOffset);
    }

    assertThat(stalled.resultCount).isEqualTo(prompt.resultCount);
    assertThat(limited.resultCount).isBetween(2L, 21L);
  }

  @Test
  void thePeriodicScanDoesNotWaitForCatchUpScans() {
    addBatches(3 * BATCHES_PER_SCAN);
    Cursor prompt = addCursor(endOffset);
    addCursor(0);
    addCursor(2L * BATCHES_PER_SCAN * BATCH_ROWS);
    startStep(0);
    assertThat(workerTasks).hasSize(2);
    workerTasks.clear();

    runStep(1);

    assertThat(prompt.resultCount).isOne();
  }

  /** Scans in turn would give each cursor a fifth of the input rate. */
  @Test
  void manyCursorsAtDifferentOffsetsCatchUpInOnePass() {
    for (int index = 0; index < 30; index++) {
      addCursor(endOffset);
      addBatches(BATCHES_PER_SCAN * 3 / 2);
    }

    for (int step = 0; step < 80; step++) {
      runStep(BATCHES_PER_SCAN / 3);
    }

    assertThat(cursors).allMatch(cursor -> cursor.nextOffset == endOffset);
    assertThat(cursors.getFirst().resultCount).isEqualTo(endOffset / BATCH_ROWS);
  }

  private Cursor addCursor(long firstOffset) {
    cursors.add(new Cursor(firstOffset));
    return cursors.getLast();
  }

  private void runStep(int batchCount) {
    startStep(batchCount);
    finishScans();
  }

  private void startStep(int batchCount) {
    addBatches(batchCount);
    nowNanos += STEP_NANOS;
    scheduler.startScans(cursors, nowNanos);
  }

  private void finishScans() {
    while (!workerTasks.isEmpty()) {
      workerTasks.removeFirst().run();
    }
  }

  private void addBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      store.addResults(BATCH.toBuilder().setFirstOffset(endOffset).build(), nowNanos);
      endOffset += BATCH_ROWS;
    }
    store.setOffsetRange(0, endOffset);
  }

  private Environment createEnvironment() {
    RoleExecutor roleExecutor =
        new RoleExecutor() {
          @Override
          public void start(Role role) {}

          @Override
          public void execute(Runnable task) {
            task.run();
          }
        };
    return new ProcessEnvironment(
        "sink-0",
        new NodeExecutors(
            roleExecutor, workerTasks::add, Runnable::run, Runnable::run, Runnable::run),
        new SimulatedNetwork(new Scheduler(), new SplittableRandom(1)).getEndpoint("sink-0"),
        new SimpleMeterRegistry(),
        MemoryAccount.createForProcess());
  }

  private static ResultBatch createBatch() {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int row = 0; row < BATCH_ROWS; row++) {
      events.addEvent(Event.createUnlabelled(row == 0 ? "a" : "b", row));
    }
    return ResultBatch.newBuilder()
        .setPackedEvents(EventPacker.packEvents(events.takeColumns()))
        .setPredictions(ByteString.copyFrom(new byte[BATCH_ROWS * Double.BYTES]))
        .build();
  }
}
