package io.ecstream.server.holder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.holder.FakeRecordLog.FakeRecord;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The store recovers a record that was corrupted before the log computed its own checksum. */
final class PayloadStoreTest {
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");
  private static final RecordReference REFERENCE =
      RecordReference.newBuilder()
          .setId(RecordId.newBuilder().setSourceId("source-0"))
          .setChecksum(Checksums.computeCrc32c(PAYLOAD))
          .build();
  private static final StoreRecord REPLACEMENT =
      StoreRecord.newBuilder()
          .setId(REFERENCE.getId())
          .setChecksum(REFERENCE.getChecksum())
          .setPayload(PAYLOAD)
          .build();
  private static final StoredRecord CORRUPTED_RECORD =
      new FakeRecord(REFERENCE.toByteString(), ByteString.copyFromUtf8("paylOad"));

  private final FakeRecordLog log = new FakeRecordLog(CORRUPTED_RECORD);
  private final PayloadStore store =
      new PayloadStore(log, new MemoryAccount(1 << 30, 1 << 20), _ -> {});

  @Test
  void neitherServesNorCountsAPayloadThatFailsTheChecksumOfItsSource() {
    assertThat(loadPayload()).isEmpty();
    assertThat(store.containsRecord(REFERENCE)).isFalse();
  }

  @Test
  void releasesADamagedRecordOnlyAfterItsReplacementIsSynced() {
    assertThat(loadPayload()).isEmpty();
    List<Boolean> outcomes = new ArrayList<>();
    store.storeRecord(REPLACEMENT, false, outcomes::add);
    log.appendCompletions.remove().accept(Optional.empty());
    assertThat(store.containsRecord(REFERENCE)).isFalse();

    store.storeRecord(REPLACEMENT, false, outcomes::add);
    assertThat(outcomes).containsExactly(false);
    assertThat(log.releasedRecords).isEmpty();

    log.appendCompletions
        .remove()
        .accept(Optional.of(new FakeRecord(REFERENCE.toByteString(), PAYLOAD)));
    assertThat(outcomes).containsExactly(false, true);
    assertThat(log.releasedRecords).containsExactly(CORRUPTED_RECORD);
    assertThat(loadPayload()).contains(PAYLOAD);
  }

  private Optional<ByteString> loadPayload() {
    List<Optional<ByteString>> payloads = new ArrayList<>();
    store.loadPayload(REFERENCE, payloads::add);
    log.finishReads();
    return payloads.getFirst();
  }
}
