package io.ecstream.server.api;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupResultsRequest;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.BackupTableRequest;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.DescribeProducerRequest;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.FinalizeUpgradeRequest;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.JobFileResponse;
import io.ecstream.protocol.v1.ListMembersRequest;
import io.ecstream.protocol.v1.ListModelsRequest;
import io.ecstream.protocol.v1.ListModelsResponse;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.protocol.v1.PromoteModelRequest;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.admin.ChangeRequests;
import io.ecstream.server.admin.HistoryRequests;
import io.ecstream.server.admin.MemberRequests;
import io.ecstream.server.admin.SkipRequests;
import io.ecstream.server.admin.UpgradeRequests;
import io.ecstream.server.backup.BackupRequests;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRequests;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** The gRPC service through which a sink serves administrators. */
public final class AdminService extends AdminGrpc.AdminImplBase {
  private final Environment environment;
  private final SinkRequests requests;
  private final HistoryRequests history;
  private final ChangeRequests changes;
  private final MemberRequests members;
  private final SkipRequests skips;
  private final UpgradeRequests upgrades;
  private final BackupRequests backups;

  public AdminService(Environment environment, SinkRole sink) {
    this.environment = environment;
    requests = sink.getRequests();
    history = sink.getHistoryRequests();
    changes = sink.getChangeRequests();
    members = sink.getMemberRequests();
    skips = sink.getSkipRequests();
    upgrades = sink.getUpgradeRequests();
    backups = sink.getBackupRequests();
  }

  @Override
  public void createSubscription(
      CreateSubscriptionRequest request, StreamObserver<Subscription> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> requests.createSubscription(request, responder));
  }

  @Override
  public void deleteSubscription(
      DeleteSubscriptionRequest request, StreamObserver<Subscription> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> requests.deleteSubscription(request, responder));
  }

  @Override
  public void listProducers(
      ListProducersRequest request, StreamObserver<ListProducersResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> requests.listProducers(request, responder));
  }

  @Override
  public void describeProducer(
      DescribeProducerRequest request, StreamObserver<ProducerDescription> observer) {
    GrpcResponder.forwardCall(
        environment,
        observer,
        responder -> requests.describeProducer(request.getProducerId(), responder));
  }

  @Override
  public void deleteProducer(
      DeleteProducerRequest request, StreamObserver<DeleteProducerResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> requests.deleteProducer(request, responder));
  }

  @Override
  public void exportModel(
      ExportModelRequest request, StreamObserver<ExportModelResponse> observer) {
    GrpcResponder.forwardCall(
        environment,
        observer,
        responder -> history.exportModel(request, respondOnWorker(responder)));
  }

  /** Serializing millions of hashed weights would pause the role thread. */
  private <T> Responder<T> respondOnWorker(Responder<T> target) {
    return new Responder<>() {
      @Override
      public void respond(T response) {
        environment.compute(
            () -> {
              target.respond(response);
              return true;
            },
            _ -> {});
      }

      @Override
      public void fail(Status status) {
        target.fail(status);
      }

      @Override
      public boolean isCancelled() {
        return target.isCancelled();
      }
    };
  }

  @Override
  public void importModel(
      ImportModelRequest request, StreamObserver<ImportModelResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> changes.importModel(request, responder));
  }

  @Override
  public void getJobFile(GetJobRequest request, StreamObserver<JobFileResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> history.getJobFile(request, responder));
  }

  @Override
  public void listModels(ListModelsRequest request, StreamObserver<ListModelsResponse> observer) {
    GrpcResponder.forwardCall(environment, observer, history::listModels);
  }

  @Override
  public void updateJob(UpdateJobRequest request, StreamObserver<ChangeResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> changes.updateJob(request, responder));
  }

  @Override
  public void rollBackModel(RollBackModelRequest request, StreamObserver<ChangeResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> changes.rollBackModel(request, responder));
  }

  @Override
  public void promoteModel(PromoteModelRequest request, StreamObserver<ChangeResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> changes.promoteModel(request, responder));
  }

  @Override
  public void freezeModel(FreezeModelRequest request, StreamObserver<ChangeResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> changes.freezeModel(request, responder));
  }

  @Override
  public void listMembers(ListMembersRequest request, StreamObserver<MemberList> observer) {
    GrpcResponder.forwardCall(environment, observer, members::listMembers);
  }

  @Override
  public void changeMembers(ChangeMembersRequest request, StreamObserver<MemberList> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> members.changeMembers(request, responder));
  }

  @Override
  public void skipLostEvents(
      SkipLostEventsRequest request, StreamObserver<SkipLostEventsResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> skips.skipLostEvents(request, responder));
  }

  @Override
  public void finalizeUpgrade(
      FinalizeUpgradeRequest request, StreamObserver<FinalizeUpgradeResponse> observer) {
    GrpcResponder.forwardCall(environment, observer, upgrades::finalizeUpgrade);
  }

  @Override
  public void updateBackupLease(
      BackupLeaseRequest request, StreamObserver<BackupLeaseResponse> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> backups.updateLease(request, responder));
  }

  @Override
  public void readBackupState(BackupStateRequest request, StreamObserver<BackupState> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> backups.readState(request, responder));
  }

  @Override
  public void readBackupTable(BackupTableRequest request, StreamObserver<BackupTable> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> backups.readTable(request, responder));
  }

  @Override
  public void readBackupResults(
      BackupResultsRequest request, StreamObserver<BackupResults> observer) {
    GrpcResponder.forwardCall(
        environment, observer, responder -> backups.readResults(request, responder));
  }
}
