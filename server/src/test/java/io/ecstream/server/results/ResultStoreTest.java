package io.ecstream.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.storage.NodeStorage;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ResultStoreTest {
  private static final int BATCH_COUNT = 20_000;
  private static final int BATCH_EVENT_COUNT = 500;
  private static final long END_OFFSET = (long) BATCH_COUNT * BATCH_EVENT_COUNT;

  private final ResultStore store = createStore();

  /**
   * Each call for notices starts with this search, on the role thread. Every step of it boxes an
   * offset, so the allocated bytes count the steps.
   */
  @Test
  void findGapDoesNotVisitTheBacklogOfALaggingSubscriber() {
    for (long offset = 0; offset < END_OFFSET; offset += BATCH_EVENT_COUNT) {
      addBatch(offset);
    }
    assertThat(store.getCompleteOffset()).isEqualTo(END_OFFSET);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long gapOffset = store.findGap(0);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(gapOffset).isEqualTo(END_OFFSET);
    assertThat(allocatedBytes).isLessThan(BATCH_COUNT);
  }

  @Test
  void findGapReturnsTheFirstGapFromItsOffsetOn() {
    List.of(0L, 500L, 1_500L).forEach(this::addBatch);
    assertThat(store.getCompleteOffset()).isEqualTo(1_000);

    assertThat(store.findGap(1)).isEqualTo(1_000);
    assertThat(store.findGap(1_200)).isEqualTo(1_200);
    assertThat(store.findGap(1_500)).isEqualTo(2_000);
  }

  @Test
  void releasesAConsumedBacklogOverSeveralPolls() {
    for (long offset = 0; offset < END_OFFSET; offset += BATCH_EVENT_COUNT) {
      addBatch(offset);
    }

    store.poll(END_OFFSET, 0);

    assertThat(store.containsOffset(0)).isFalse();
    assertThat(store.containsOffset(END_OFFSET / 2)).isTrue();
    assertThat(store.findGap(0)).isEqualTo(END_OFFSET);
    for (int count = 0; count < BATCH_COUNT / ResultStore.MAX_RELEASES_PER_POLL; count++) {
      store.poll(END_OFFSET, 0);
    }
    assertThat(store.containsOffset(END_OFFSET - 1)).isFalse();
  }

  private void addBatch(long firstOffset) {
    store.addResults(
        ResultBatch.newBuilder()
            .setFirstOffset(firstOffset)
            .setOmittedCount(BATCH_EVENT_COUNT)
            .build(),
        0);
  }

  private static ResultStore createStore() {
    SplittableRandom random = new SplittableRandom(1);
    Scheduler scheduler = new Scheduler();
    SimulatedDisk disk = new SimulatedDisk(random, 1 << 30);
    SimulatedProcess process =
        new SimulatedProcess(
            "sink-0",
            scheduler,
            random,
            new SimulatedNetwork(scheduler, random).getEndpoint("sink-0"),
            disk);
    return new ResultStore(
        NodeStorage.open(process, disk).resultLog(),
        () -> 0,
        List.of(),
        Long.MAX_VALUE,
        process.getMemory(),
        Long.MAX_VALUE);
  }
}
