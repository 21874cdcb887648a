package io.ecstream.server.node;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.protocol.ClusterIdHeader;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.LoopbackPorts;
import io.ecstream.server.transport.SocketFixtures;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiServerTest {
  @ParameterizedTest
  @CsvSource({
    "admin, OK, OK",
    "client, OK, PERMISSION_DENIED",
    "sink-0, PERMISSION_DENIED, PERMISSION_DENIED",
    "'', UNAVAILABLE, UNAVAILABLE"
  })
  void theCertificateDecidesWhichServicesAnswer(
      String name, Status.Code resultsCode, Status.Code adminCode, @TempDir Path directory)
      throws IOException {
    String address = LoopbackPorts.allocateAddress();
    CertificateGenerator.writeCertificates(createConfig(directory, createNode("sink-0", address)));
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    Server server =
        ApiServer.start(
            group,
            address,
            "test",
            new NodeCertificates(IdentityFiles.locate(directory, "sink-0")),
            new SimpleMeterRegistry(),
            MemoryAccount.createForProcess(),
            Runnable::run,
            List.of(
                createEchoService(ResultsGrpc.SERVICE_NAME),
                createEchoService(AdminGrpc.SERVICE_NAME)));
    IdentityFiles files = IdentityFiles.locate(directory, name);
    TlsChannelCredentials.Builder credentials =
        TlsChannelCredentials.newBuilder().trustManager(files.authorityFile().toFile());
    if (!name.isEmpty()) {
      credentials.keyManager(files.certificateFile().toFile(), files.keyFile().toFile());
    }
    ManagedChannel channel = Grpc.newChannelBuilder(address, credentials.build()).build();
    try {
      assertThat(callEcho(channel, ResultsGrpc.SERVICE_NAME).getCode()).isEqualTo(resultsCode);
      assertThat(callEcho(channel, AdminGrpc.SERVICE_NAME).getCode()).isEqualTo(adminCode);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void endsAnOpenCallWhoseCertificateHasExpired(@TempDir Path directory) throws IOException {
    String address = LoopbackPorts.allocateAddress();
    String service = ResultsGrpc.SERVICE_NAME;
    CertificateGenerator.writeCertificates(createConfig(directory, createNode("sink-0", address)));
    NodeCertificates certificates = new NodeCertificates(IdentityFiles.locate(directory, "sink-0"));
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    Server server =
        ApiServer.start(
            group,
            address,
            "test",
            certificates,
            new SimpleMeterRegistry(),
            MemoryAccount.createForProcess(),
            Runnable::run,
            List.of(createEchoService(service)));
    IdentityFiles files = IdentityFiles.locate(directory, "client");
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                address,
                TlsChannelCredentials.newBuilder()
                    .trustManager(files.authorityFile().toFile())
                    .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
                    .build())
            .build();
    try {
      CompletableFuture<Status.Code> outcome = new CompletableFuture<>();
      channel
          .newCall(
              createEchoMethod(service).toBuilder()
                  .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                  .build(),
              CallOptions.DEFAULT)
          .start(
              new ClientCall.Listener<>() {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  outcome.complete(status.getCode());
                }
              },
              new Metadata());
      assertThat(callEcho(channel, service)).isEqualTo(Status.OK);

      SocketFixtures.expireCertificates(certificates);

      assertThat(outcome).succeedsWithin(SocketFixtures.TIMEOUT).isEqualTo(Status.Code.UNAVAILABLE);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void rejectsOnlyACallThatExpectsAnotherCluster() throws IOException {
    String address = LoopbackPorts.allocateAddress();
    String service = ResultsGrpc.SERVICE_NAME;
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    Server server =
        ApiServer.start(
            group,
            address,
            "test",
            null,
            new SimpleMeterRegistry(),
            MemoryAccount.createForProcess(),
            Runnable::run,
            List.of(createEchoService(service)));
    ManagedChannel channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    try {
      assertThat(callEcho(channel, service)).isEqualTo(Status.OK);
      assertThat(callEcho(attachClusterId(channel, "test"), service)).isEqualTo(Status.OK);

      Status mismatch = callEcho(attachClusterId(channel, "other"), service);
      assertThat(mismatch.getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
      assertThat(mismatch.getDescription()).contains("expects cluster_id 'other'", "has 'test'");
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static Channel attachClusterId(Channel channel, String clusterId) {
    Metadata headers = new Metadata();
    headers.put(ClusterIdHeader.KEY, clusterId);
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static Status callEcho(Channel channel, String serviceName) {
    try {
      ClientCalls.blockingUnaryCall(
          channel,
          createEchoMethod(serviceName),
          CallOptions.DEFAULT.withDeadlineAfter(SocketFixtures.TIMEOUT),
          Empty.getDefaultInstance());
      return Status.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus();
    }
  }

  private static BindableService createEchoService(String serviceName) {
    return () ->
        ServerServiceDefinition.builder(serviceName)
            .addMethod(
                createEchoMethod(serviceName),
                ServerCalls.asyncUnaryCall(
                    (request, response) -> {
                      response.onNext(request);
                      response.onCompleted();
                    }))
            .build();
  }

  private static MethodDescriptor<Empty, Empty> createEchoMethod(String serviceName) {
    MethodDescriptor.Marshaller<Empty> marshaller =
        ProtoUtils.marshaller(Empty.getDefaultInstance());
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(serviceName, "Echo"))
        .build();
  }
}
