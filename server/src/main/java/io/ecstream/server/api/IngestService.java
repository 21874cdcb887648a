package io.ecstream.server.api;

import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.security.Caller;
import io.ecstream.server.source.SourceRole;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** The gRPC service of a source. */
public final class IngestService extends IngestGrpc.IngestImplBase {
  private final Environment environment;
  private final SourceRole source;

  private final MemoryBudget byteBudget;
  private final ArrivalClock arrivals;

  public IngestService(Environment environment, SourceRole source) {
    byteBudget = environment.getMemory().getBudget(MemoryUse.WAITING_REQUESTS);
    this.environment = environment;
    this.source = source;
    arrivals = new ArrivalClock(environment.getNanoTime());
  }

  @Override
  public void getJob(GetJobRequest request, StreamObserver<JobDescription> observer) {
    GrpcResponder.forwardCall(
        environment,
        observer,
        responder -> source.getJobDescriber().describeJob(request, responder));
  }

  @Override
  public void openProducer(
      OpenProducerRequest request, StreamObserver<OpenProducerResponse> observer) {
    if (GrpcResponder.admitCall(
        Caller.getCurrent().checkProducer(request.getProducerId()), observer)) {
      GrpcResponder.forwardCall(
          environment, observer, responder -> source.openProducer(request, responder));
    }
  }

  @Override
  public StreamObserver<ProduceRequest> produce(StreamObserver<ProduceResponse> observer) {
    return new ProduceRequestObserver(
        environment,
        source,
        source.getPreparer(),
        byteBudget,
        arrivals,
        (ServerCallStreamObserver<ProduceResponse>) observer);
  }
}
