package io.ecstream.server.metadata.producers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.MetadataSnapshot;
import org.junit.jupiter.api.Test;

class CursorUpdateTest {
  private static final ByteString CURSOR = ByteString.copyFromUtf8("cursor");

  private final ProducerTable table = new ProducerTable(MetadataSnapshot.getDefaultInstance());

  @Test
  void replacesTheCursorOnlyForTheOwnerAtItsCommittedSequence() {
    openProducer(createRequest(7).build());

    assertThat(updateCursor(8, 0).getCursor()).isEmpty();
    assertThat(updateCursor(7, 1).getCursor()).isEmpty();
    assertThat(updateCursor(7, 0).getIsOpened()).isTrue();
    assertThat(openProducer(createRequest(9).setExpectedEpoch(1).build()).getCursor())
        .isEqualTo(CURSOR);
  }

  @Test
  void startsNoEpoch() {
    assertThat(updateCursor(7, 0))
        .isEqualTo(OpenProducerResponse.newBuilder().setAcceptsPackedEvents(true).build());
  }

  private OpenProducerResponse updateCursor(long ownerToken, long sequence) {
    return openProducer(
        createRequest(ownerToken)
            .setCursorUpdate(
                CursorUpdate.newBuilder().setCommittedSequence(sequence).setCursor(CURSOR))
            .build());
  }

  private OpenProducerResponse openProducer(OpenProducerRequest request) {
    Outcome outcome = table.openProducer(request, LimitSets.createCurrent(Long.MAX_VALUE));
    return (OpenProducerResponse) ((Outcome.Answered) outcome).response();
  }

  private static OpenProducerRequest.Builder createRequest(long ownerToken) {
    return OpenProducerRequest.newBuilder().setProducerId("producer").setOwnerToken(ownerToken);
  }
}
