package io.ecstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.ecstream.server.transport.SocketFixtures;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class PartialMessageLimiterTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final MethodDescriptor.Marshaller<BytesValue> MARSHALLER =
      ProtoUtils.marshaller(BytesValue.getDefaultInstance());
  private static final MethodDescriptor<BytesValue, BytesValue> METHOD =
      MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Test/Echo")
          .build();

  @Test
  void refusesLargeMessagesOnlyWhileAStalledCallHoldsTheBudget() throws IOException {
    PartialMessageLimiter limiter = new PartialMessageLimiter(BUDGET_BYTES);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addStreamTracerFactory(limiter)
            .addService(
                ServerServiceDefinition.builder("Test")
                    .addMethod(
                        METHOD,
                        ServerCalls.asyncUnaryCall(
                            (request, response) -> {
                              response.onNext(request);
                              response.onCompleted();
                            }))
                    .build())
            .build()
            .start();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .build();
    try {
      assertThat(sendMessage(channel, BUDGET_BYTES)).isEqualTo(Status.Code.OK);

      ServerStreamTracer stalledCall = limiter.newServerStreamTracer("Test/Echo", new Metadata());
      stalledCall.inboundWireSize(BUDGET_BYTES);
      assertThat(sendMessage(channel, BUDGET_BYTES / 2)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(sendMessage(channel, 1000)).isEqualTo(Status.Code.OK);

      stalledCall.streamClosed(Status.CANCELLED);
      assertThat(sendMessage(channel, BUDGET_BYTES)).isEqualTo(Status.Code.OK);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static Status.Code sendMessage(ManagedChannel channel, int byteCount) {
    try {
      ClientCalls.blockingUnaryCall(
          channel,
          METHOD,
          CallOptions.DEFAULT.withDeadlineAfter(SocketFixtures.TIMEOUT),
          BytesValue.of(ByteString.copyFrom(new byte[byteCount])));
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }
}
