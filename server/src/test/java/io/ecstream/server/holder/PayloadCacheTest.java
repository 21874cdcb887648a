package io.ecstream.server.holder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.RecordId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PayloadCacheTest {
  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[100]);

  private final PayloadCache cache =
      new PayloadCache(new MemoryAccount(1 << 30, 1600).getBudget(MemoryUse.PAYLOAD_CACHE));

  @Test
  void aBacklogKeepsItsOldestRecordsAndLeavesRoomToReadAhead() {
    for (int index = 0; index < 100; index++) {
      cache.addPayload(createId(index), PAYLOAD, cache.canAddNewRecord());
    }

    assertThat(IntStream.range(0, 100).filter(index -> cache.findPayload(createId(index)) != null))
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 98, 99);
    assertThat(cache.canReadAhead()).isTrue();
  }

  @Test
  void copiesEvictOnlyEachOther() {
    cache.addPayload(createId(0), PAYLOAD, true);
    for (int index = 1; index < 100; index++) {
      cache.addPayload(createId(index), PAYLOAD, false);
    }

    assertThat(cache.findPayload(createId(0))).isEqualTo(PAYLOAD);
    assertThat(cache.findPayload(createId(1))).isNull();
  }

  private static RecordId createId(int index) {
    return RecordId.newBuilder().setIndex(index).build();
  }
}
