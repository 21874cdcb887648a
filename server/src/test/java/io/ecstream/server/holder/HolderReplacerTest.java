package io.ecstream.server.holder;

import static io.ecstream.server.holder.HolderReplacer.MAX_SPANS_PER_SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each run has three spans, and every second run needs a copy. */
final class HolderReplacerTest {
  private static final int SPANS_PER_RUN = 3;
  private static final List<String> UNSAFE_HOLDERS = List.of("failed", "a");

  private final BatchOrder order = createOrder();

  @Test
  void coversTheRunsBelowThePreviousScan() {
    assertThat(HolderReplacer.listAdditions(order, 9, UNSAFE_HOLDERS::equals))
        .containsExactly(createAddition(9));
    assertThat(HolderReplacer.listAdditions(order, 0, UNSAFE_HOLDERS::equals)).isEmpty();
  }

  @Test
  void endsWithTheRunThatReachesTheLimitOnSpans() {
    int unsafeRunCount = Math.ceilDiv(MAX_SPANS_PER_SCAN, SPANS_PER_RUN);

    assertThat(HolderReplacer.listAdditions(order, order.getNextBatch(), UNSAFE_HOLDERS::equals))
        .containsExactly(createAddition((2L * unsafeRunCount - 1) * SPANS_PER_RUN));
  }

  private static AddHolder createAddition(long endBatch) {
    return AddHolder.newBuilder()
        .addAllExpectedHolderIds(UNSAFE_HOLDERS)
        .setEndBatch(endBatch)
        .build();
  }

  private static BatchOrder createOrder() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    for (int batch = 0; batch < 3 * MAX_SPANS_PER_SCAN; batch++) {
      int runIndex = batch / SPANS_PER_RUN;
      snapshot.addBatches(
          OrderedBatch.newBuilder()
              .setBatch(batch)
              .setRecord(
                  RecordReference.newBuilder()
                      .setId(RecordId.newBuilder().setIndex(runIndex))
                      .addAllHolderIds(runIndex % 2 == 0 ? UNSAFE_HOLDERS : List.of("a", "b"))));
    }
    return MetadataState.fromSnapshot(snapshot.build()).getOrder();
  }
}
