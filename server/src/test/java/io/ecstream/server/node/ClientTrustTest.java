package io.ecstream.server.node;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.TlsFiles;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.LoopbackPorts;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
@Timeout(180)
class ClientTrustTest {
  /** The time in which a node closes such a connection. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(45);

  @Test
  @ExpectedFailure("a client checks a node's certificate only when it connects")
  void aClientLeavesANodeWhoseAuthorityWasRemoved(@TempDir Path directory, @TempDir Path renewed)
      throws Exception {
    String address = LoopbackPorts.allocateAddress();
    for (Path tlsDirectory : List.of(directory, renewed)) {
      CertificateGenerator.writeCertificates(
          createConfig(tlsDirectory, createNode("sink-0", address)));
    }
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    // This node never reloads its files, like the holder of a leaked key.
    Server server =
        ApiServer.start(
            group,
            address,
            "test",
            new NodeCertificates(IdentityFiles.locate(directory, "sink-0")),
            new SimpleMeterRegistry(),
            MemoryAccount.createForProcess(),
            Runnable::run,
            List.of(new EmptyResultsService()));
    IdentityFiles files = IdentityFiles.locate(directory, "client");
    ClientConfig config =
        new ClientConfig(List.of(address), List.of(address))
            .withTls(new TlsFiles(files.authorityFile(), files.certificateFile(), files.keyFile()));
    try (AdminClient client = new AdminClient(config)) {
      var _ = client.listSubscriptions();

      for (String name : List.of("ca.pem", "client.pem", "client.key")) {
        Files.copy(renewed.resolve(name), directory.resolve(name), REPLACE_EXISTING);
      }
      Thread.sleep(CLOSE_TIMEOUT);

      assertThatThrownBy(client::listSubscriptions).isInstanceOf(ClientException.class);
    } finally {
      server.shutdownNow();
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static final class EmptyResultsService extends ResultsGrpc.ResultsImplBase {
    @Override
    public void listSubscriptions(
        ListSubscriptionsRequest request, StreamObserver<ListSubscriptionsResponse> response) {
      response.onNext(ListSubscriptionsResponse.getDefaultInstance());
      response.onCompleted();
    }
  }
}
