package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallCreditTest {
  private static final long TOTAL_BYTES = 64 << 20;

  private final CallCredit credit = new CallCredit(TOTAL_BYTES);
  private final List<ProduceCall> calls = new ArrayList<>();

  @Test
  void fewBusyCallsGetEqualShares() {
    assertThat(credit.updateCredit(calls)).isEqualTo(TOTAL_BYTES);

    addBusyCalls(4, 100);

    assertThat(credit.updateCredit(calls)).isEqualTo(TOTAL_BYTES / 4);
  }

  @Test
  void manyQuietCallsDoNotLimitABusyOne() {
    addBusyCalls(5000, 3500);
    addBusyCalls(1, 2 << 20);

    assertThat(settleCredit()).isEqualTo(TOTAL_BYTES / 8);
  }

  @Test
  void manyFloodsShareTheTotal() {
    addBusyCalls(1000, 64 << 10);

    assertThat(settleCredit()).isEqualTo(TOTAL_BYTES / 1000);
  }

  private long settleCredit() {
    for (int interval = 0; interval < 10; interval++) {
      credit.updateCredit(calls);
    }
    return credit.updateCredit(calls);
  }

  private void addBusyCalls(int callCount, int pendingBytes) {
    var producers = new MetadataState().getProducers();
    for (int index = 0; index < callCount; index++) {
      ProduceCall call = new ProduceCall(new RecordingStream());
      call.beginRequest(ProducerRange.getDefaultInstance(), producers);
      call.addPendingBytes(pendingBytes);
      calls.add(call);
    }
  }
}
