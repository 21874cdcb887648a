import io.ecstream.config.JobDescriptions;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.verify.workload.SyntheticData;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * A bare gRPC stream: answers each message of a Produce call at once, and does nothing else. It has
 * a source's event loops, prints its port, and exits at the end of its standard input.
 */
public class EchoSource extends IngestGrpc.IngestImplBase {
  public static void main(String[] arguments) throws Exception {
    EventLoopGroup group = EventLoops.createGroup("api", 4);
    var server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .channelType(EventLoops.getServerChannelType())
            .bossEventLoopGroup(group)
            .workerEventLoopGroup(group)
            .directExecutor()
            .flowControlWindow(8 << 20)
            .permitKeepAliveTime(1, java.util.concurrent.TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(new EchoSource())
            .build()
            .start();
    System.out.println(server.getPort());
    System.in.readAllBytes();
    System.exit(0);
  }

  @Override
  public void getJob(GetJobRequest request, StreamObserver<JobDescription> responses) {
    responses.onNext(JobDescriptions.describeJob(SyntheticData.FREIGHT.createJob(40)));
    responses.onCompleted();
  }

  @Override
  public void openProducer(
      OpenProducerRequest request, StreamObserver<OpenProducerResponse> responses) {
    responses.onNext(OpenProducerResponse.newBuilder().setIsOpened(true).setEpoch(1).build());
    responses.onCompleted();
  }

  @Override
  public StreamObserver<ProduceRequest> produce(StreamObserver<ProduceResponse> responses) {
    responses.onNext(ProduceResponse.newBuilder().setIsHealthy(true).build());
    return new StreamObserver<>() {
      @Override
      public void onNext(ProduceRequest request) {
        ProduceResponse.Builder response = createResponse(request);
        request.getBundledRequestsList().forEach(next -> response.addBundledResponses(createResponse(next)));
        responses.onNext(response.build());
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {
        responses.onCompleted();
      }
    };
  }

  private static ProduceResponse.Builder createResponse(ProduceRequest request) {
    return ProduceResponse.newBuilder()
        .setStatus(ProduceResponse.Status.STATUS_COMMITTED)
        .setFirstSequence(request.getFirstSequence())
        .setCommittedSequence(request.getFirstSequence() + Columns.countEvents(request));
  }
}
