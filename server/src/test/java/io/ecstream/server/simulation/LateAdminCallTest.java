package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member change or a producer's deletion that reaches a sink after its call has ended. */
final class LateAdminCallTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
  private final ChangeMembersRequest.Builder removal =
      ChangeMembersRequest.newBuilder().addRemovedIds("source-0");
  private final List<Status.Code> codes = new ArrayList<>();

  @Test
  void aRefusedChangeStaysRefusedOnceItIsValid() {
    removal.setExpectedEpoch(getMembers().getMembership().getEpoch());
    assertThat(attemptRemoval()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    addSource();

    assertThat(attemptRemoval()).isEqualTo(Status.Code.OUT_OF_RANGE);
    assertThat(getMembers().isActive("source-0")).isTrue();
  }

  @Test
  void theRepeatOfAnAppliedChangeSucceeds() {
    addSource();
    removal.setExpectedEpoch(getMembers().getMembership().getEpoch());

    assertThat(attemptRemoval()).isEqualTo(Status.Code.OK);
    assertThat(getMembers().isActive("source-0")).isFalse();
    assertThat(attemptRemoval()).isEqualTo(Status.Code.OK);
  }

  @Test
  void discardsACancelledChange() {
    addSource();

    sendRemoval().cancel();
    run.runForMillis(500);

    assertThat(getMembers().isActive("source-0")).isTrue();
  }

  @Test
  void discardsACancelledDeletionOfAProducer() {
    run.finishInput();
    ProducerDescription producer = describeProducer();
    DeleteProducerRequest request =
        DeleteProducerRequest.newBuilder()
            .setProducerId(producer.getProducerId())
            .setExpectedEpoch(producer.getEpoch())
            .setExpectedSequence(producer.getCommittedSequence())
            .build();
    ClientCall<DeleteProducerResponse> call = createCall();

    call.sendToServer(SinkRole.class, role -> role.getRequests().deleteProducer(request, call));
    call.cancel();
    run.runForMillis(500);

    assertThat(describeProducer()).isEqualTo(producer);
  }

  private void addSource() {
    MemberAdministrator administrator = new MemberAdministrator(run.cluster);
    administrator.addNodes(NodeRole.SOURCE, 1, 1);
    run.waitUntil("the added source", administrator::isFinished);
  }

  private Status.Code attemptRemoval() {
    sendRemoval();
    run.waitUntil("the response", () -> !codes.isEmpty());
    return codes.removeFirst();
  }

  private ClientCall<MemberList> sendRemoval() {
    ClientCall<MemberList> call = createCall();
    call.sendToServer(
        SinkRole.class, role -> role.getMemberRequests().changeMembers(removal.build(), call));
    return call;
  }

  private <T> ClientCall<T> createCall() {
    return new ClientCall<>(
        run.cluster,
        run.cluster.getNode("sink-0"),
        _ -> codes.add(Status.Code.OK),
        status -> codes.add(status.getCode()));
  }

  private MemberTable getMembers() {
    return run.cluster.history.getState().getMembers();
  }

  private ProducerDescription describeProducer() {
    return run.cluster.history.getState().getProducers().getRegistry().describeProducer("producer");
  }
}
