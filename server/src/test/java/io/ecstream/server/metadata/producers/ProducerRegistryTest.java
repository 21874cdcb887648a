package io.ecstream.server.metadata.producers;

import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_COMMITTED;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_FENCED;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_INVALID;
import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.createRange;
import static io.ecstream.server.metadata.MetadataDriver.getResponse;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.OUT_OF_RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProducerRegistryTest {
  private static final ProducerRange FIRST_RANGE = createRange("id", 1, 0, 100);

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void commitFirstRange() {
    driver.openProducer("id", 0);
    driver.commitRanges(FIRST_RANGE);
  }

  @Test
  void storesACursorWithoutAReferenceToItsNetworkFrame() {
    driver.openProducer("cursor-owner", 0);
    CommitRecord.Builder record =
        CommitRecord.newBuilder()
            .addRanges(MetadataDriver.createRange("cursor-owner", 1, 0, 8))
            .setMaxBacklogBytes(Long.MAX_VALUE);
    CommandList.Builder list =
        CommandList.newBuilder()
            .setSequence(driver.state.getSession("node").getNextSequence())
            .addCommands(Command.newBuilder().setCommitRecord(record));
    byte[] frame =
        Proposal.newBuilder().setNodeId("node").setCommandList(list).build().toByteArray();

    driver.state.applyProposal(UnsafeByteOperations.unsafeWrap(frame));
    Arrays.fill(frame, (byte) 1);

    assertThat(driver.getRegistry().getProducer("cursor-owner").getCursor().toByteArray())
        .isEqualTo(new byte[8]);
  }

  @Test
  void refusesToOpenADeletedIdUntilReuseIsAllowed() {
    assertThat(isDeleted(driver.deleteProducer("id", false))).isTrue();
    driver.restoreFromSnapshot();

    assertThat(driver.getRegistry().getChargedBytes()).isZero();
    assertFailure(driver.openProducer("id", 0), NOT_FOUND, "'id' was deleted", "--allow-reuse");
    assertFailure(driver.openProducer("id", -1), NOT_FOUND, "'id' was deleted");
    assertThat(isDeleted(driver.deleteProducer("id", true))).isTrue();
    assertThat(openEpoch("id", 0)).isGreaterThan(1);
  }

  @Test
  void fencesDelayedRequestsOfADeletedIdWithoutStatingASequence() {
    driver.deleteProducer("id", true);
    driver.restoreFromSnapshot();

    long epoch = 0;
    for (int openCount = 0; openCount < 3; openCount++) {
      ProduceResponse response = driver.commitRanges(FIRST_RANGE);
      assertThat(response.getStatus()).isEqualTo(STATUS_FENCED);
      assertThat(response.hasCommittedSequence()).isFalse();
      epoch = openEpoch("id", epoch);
    }
    assertThat(driver.state.getOrder().getNextOffset()).isEqualTo(1);
  }

  @Test
  void keepsALaggingReplicaFromFencingANewId() {
    driver.deleteProducer("id", false);
    MetadataState laggingState = driver.state;
    driver.restoreFromSnapshot();

    ProducerRange range = createRange("new", openEpoch("new", 0), 0, 0);

    assertThat(laggingState.getProducers().findFinalResponse(range)).isEmpty();
    assertThat(driver.commitRanges(range).getStatus()).isEqualTo(STATUS_COMMITTED);
  }

  @Test
  void rejectsEventsAtTheEpochOfADeletion() {
    driver.deleteProducer("id", false);
    long epoch = driver.getRegistry().describeProducer("id").getEpoch();

    assertThat(driver.commitRanges(createRange("id", epoch, 0, 0)).getStatus())
        .isEqualTo(STATUS_INVALID);
  }

  @Test
  void ignoresADeletionIfEventsWereCommittedSinceTheDescription() {
    Command.Builder deletion = driver.createDeletion("id", false);
    driver.commitRanges(createRange("id", 1, 1, 0));

    assertThat(isDeleted(driver.applyCommand(deletion))).isFalse();
    assertThat(driver.state.getProducers().getCommittedSequence("id")).isEqualTo(2);
  }

  @Test
  void keepsADelayedDeletionFromRemovingAReusedIdOrItsTombstone() {
    Command.Builder deletion = driver.createDeletion("id", true);
    driver.applyCommand(deletion);
    assertThat(isDeleted(driver.applyCommand(deletion))).isTrue();
    driver.commitRanges(createRange("id", openEpoch("id", 0), 0, 0));

    assertThat(isDeleted(driver.applyCommand(deletion))).isFalse();
    driver.deleteProducer("id", false);
    assertThat(isDeleted(driver.applyCommand(deletion))).isFalse();
    assertFailure(driver.openProducer("id", 0), NOT_FOUND, "was deleted");
  }

  @Test
  void keepsEveryTombstoneAndRefusesMoreAtTheirLimit() {
    driver.limits =
        LimitSets.createCurrent(8L << 30).toBuilder().setMaxDeletedProducers(50).build();
    List<String> producerIds = openProducers("file-", 50);
    producerIds.forEach(producerId -> driver.deleteProducer(producerId, false));

    assertFailure(driver.deleteProducer("id", false), OUT_OF_RANGE, "50", "--allow-reuse");
    assertThat(driver.state.getProducers().getCommittedSequence("id")).isEqualTo(1);
    assertThat(isDeleted(driver.deleteProducer("id", true))).isTrue();
    driver.deleteProducer(producerIds.get(20), true);
    driver.restoreFromSnapshot();
    assertThat(producerIds)
        .filteredOn(producerId -> driver.openProducer(producerId, 0) instanceof Outcome.Answered)
        .containsExactly(producerIds.get(20));
  }

  @Test
  void listsTheIdsWithAPrefixInPages() {
    openProducers("a-", 3);
    List<String> expectedIds = openProducers("file-", 1200);

    List<String> listedIds = new ArrayList<>();
    ListProducersRequest.Builder request = ListProducersRequest.newBuilder().setPrefix("file-");
    for (int expectedSize : new int[] {500, 500, 200, 0}) {
      List<ProducerDescription> page =
          driver.getRegistry().listProducers(request.build()).getProducersList();
      assertThat(page).hasSize(expectedSize);
      page.forEach(producer -> listedIds.add(producer.getProducerId()));
      request.setAfterId(listedIds.getLast());
    }
    assertThat(listedIds).isEqualTo(expectedIds);
  }

  private List<String> openProducers(String prefix, int producerCount) {
    List<String> producerIds =
        IntStream.range(0, producerCount).mapToObj(index -> prefix + index).sorted().toList();
    producerIds.forEach(producerId -> openEpoch(producerId, 0));
    return producerIds;
  }

  private long openEpoch(String producerId, long expectedEpoch) {
    OpenProducerResponse response =
        getResponse(driver.openProducer(producerId, expectedEpoch), OpenProducerResponse.class);
    assertThat(response.getIsOpened()).isTrue();
    return response.getEpoch();
  }

  private static boolean isDeleted(Outcome outcome) {
    return getResponse(outcome, DeleteProducerResponse.class).getIsDeleted();
  }
}
