package io.ecstream.server.metadata.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchOrderTest {
  private final BatchOrder order = new BatchOrder(MetadataSnapshot.getDefaultInstance());

  @Test
  void addsOnlyTheFirstProposerToTheMatchingRecordsBelowEndBatch() {
    appendRecord("a", "b");
    appendRecord("a", "c");
    appendRecord("a", "b");
    long chargedBytes = order.getChargedBytes();
    AddHolder command =
        AddHolder.newBuilder().addAllExpectedHolderIds(List.of("a", "b")).setEndBatch(2).build();

    order.addHolder("first", command);
    order.addHolder("second", command);

    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    order.writeSnapshot(snapshot);
    assertThat(snapshot.getBatchesList())
        .map(batch -> String.join(",", batch.getRecord().getHolderIdsList()))
        .containsExactly("a,b,first", "a,c", "a,b");
    RecordReference record = order.getBatch(0).getRecord();
    assertThat(order.findRetainedRecord(record.getId())).isEqualTo(record);
    assertThat(order.getChargedBytes()).isEqualTo(chargedBytes);
    assertThat(new BatchOrder(snapshot.build()).getHolderAdditionCount()).isEqualTo(1);
  }

  @Test
  void entryHasTheResultBytesOfItsAcceptedRanges() {
    MetadataDriver driver = new MetadataDriver();
    driver.openProducer("producer", 0);
    ProducerRange range =
        MetadataDriver.createRange("producer", 1, 0, 0).toBuilder().setResultBytes(100).build();

    driver.commitRanges(range, range);

    assertThat(driver.state.getOrder().getBatch(0).getResultBytes()).isEqualTo(100);
  }

  private void appendRecord(String... holderIds) {
    order.appendBatch(
        OrderedBatch.newBuilder()
            .setRecord(
                RecordReference.newBuilder()
                    .setId(RecordId.newBuilder().setIndex(order.getNextBatch()))
                    .addAllHolderIds(List.of(holderIds))));
  }
}
