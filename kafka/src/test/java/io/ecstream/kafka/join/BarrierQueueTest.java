package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** The request id of each barrier is the end offset at its addition. */
class BarrierQueueTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  private final List<Long> releasedIds = new ArrayList<>();
  private long endOffset;
  private long committedOffset;
  private long failingOffset = -1;
  private final BarrierQueue queue =
      new BarrierQueue(() -> Map.of(PARTITION, endOffset), this::hasUnconsumedRecord);

  @Test
  void startsTheWaitOfABarrierBeforeAnEarlierWaitEnds() throws Exception {
    addBarriers(3);
    endOffset = 100;

    commitOffset(2);
    assertThat(releasedIds).containsExactly(1L, 2L);
    commitOffset(3);
    assertThat(releasedIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void givesTheBarriersBeyondTheLimitALaterEndOffset() throws Exception {
    addBarriers(BarrierQueue.MAX_WAIT_COUNT + 2);
    endOffset = 100;

    commitOffset(98);
    commitOffset(99);
    assertThat(releasedIds).hasSize(BarrierQueue.MAX_WAIT_COUNT);
    commitOffset(100);
    assertThat(releasedIds).hasSize(BarrierQueue.MAX_WAIT_COUNT + 2).isSorted();
  }

  @Test
  void lowersTheEndOffsetsOfAllWaitsAfterATruncation() throws Exception {
    addBarriers(3);
    endOffset = 1;
    commitOffset(0);
    endOffset = 100;

    commitOffset(1);
    assertThat(releasedIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void releasesEachBarrierOnceDespiteAFailedCheck() throws Exception {
    addBarriers(3);
    failingOffset = 2;
    assertThatThrownBy(() -> commitOffset(3)).isInstanceOf(TimeoutException.class);
    failingOffset = -1;

    commitOffset(3);
    assertThat(releasedIds).containsExactly(1L, 2L, 3L);
  }

  private void addBarriers(int count) throws InterruptedException {
    while (endOffset < count) {
      queue.addBarrier(new InputBarrier(0, ++endOffset));
      commitOffset(0);
    }
    assertThat(releasedIds).isEmpty();
  }

  private void commitOffset(long offset) throws InterruptedException {
    committedOffset = offset;
    queue.releaseBarriers(barrier -> releasedIds.add(barrier.requestId()));
  }

  private boolean hasUnconsumedRecord(Map<TopicPartition, Long> endOffsets) {
    if (endOffsets.containsValue(failingOffset)) {
      throw new TimeoutException();
    }
    return endOffsets.values().stream().anyMatch(offset -> offset > committedOffset);
  }
}
