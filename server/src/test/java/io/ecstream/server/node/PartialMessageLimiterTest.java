package io.ecstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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

  private static final MethodDescriptor<BytesValue, BytesValue> STREAM_METHOD =
      METHOD.toBuilder()
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("Test/EchoStream")
          .build();

  private final PartialMessageLimiter limiter = new PartialMessageLimiter(BUDGET_BYTES);
  private Server server;
  private ManagedChannel channel;

  @BeforeEach
  void startServer() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addStreamTracerFactory(limiter)
            .intercept(limiter)
            .addService(
                ServerServiceDefinition.builder("Test")
                    .addMethod(
                        METHOD,
                        ServerCalls.asyncUnaryCall(
                            (request, response) -> {
                              response.onNext(request);
                              response.onCompleted();
                            }))
                    // Each request goes straight to the observer of the responses.
                    .addMethod(
                        STREAM_METHOD, ServerCalls.asyncBidiStreamingCall(responses -> responses))
                    .build())
            .build()
            .start();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .build();
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void refusesLargeMessagesOnlyWhileAStalledCallHoldsTheBudget() {
    assertThat(sendMessage(channel, BUDGET_BYTES)).isEqualTo(Status.Code.OK);

    ServerStreamTracer stalledCall = limiter.newServerStreamTracer("Test/Echo", new Metadata());
    stalledCall.inboundWireSize(BUDGET_BYTES);
    assertThat(sendMessage(channel, BUDGET_BYTES / 2)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(sendMessage(channel, 1000)).isEqualTo(Status.Code.OK);

    stalledCall.streamClosed(Status.CANCELLED);
    assertThat(sendMessage(channel, BUDGET_BYTES)).isEqualTo(Status.Code.OK);
  }

  @Test
  void aStreamThatHasHadAResponseGetsTheSameStatus() throws Exception {
    var call =
        ClientCalls.blockingBidiStreamingCall(
            channel, STREAM_METHOD, CallOptions.DEFAULT.withDeadlineAfter(SocketFixtures.TIMEOUT));
    call.write(BytesValue.getDefaultInstance());
    assertThat(call.read()).isNotNull();

    call.write(BytesValue.of(ByteString.copyFrom(new byte[2 * BUDGET_BYTES])));

    assertThatThrownBy(call::read).hasMessageStartingWith("RESOURCE_EXHAUSTED: partly received");
    assertThat(sendMessage(channel, BUDGET_BYTES)).isEqualTo(Status.Code.OK);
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
