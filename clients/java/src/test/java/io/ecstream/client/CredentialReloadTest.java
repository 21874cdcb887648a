package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class CredentialReloadTest {
  @TempDir Path directory;

  @Test
  void aDisconnectedChannelUsesRenewedFilesAtItsFirstAttempt() throws Exception {
    writeCertificate();
    Path certificate = directory.resolve("client.pem");
    ClientCredentials credentials =
        new ClientCredentials(
            new TlsFiles(certificate, certificate, directory.resolve("client.key")));
    IoThread thread = IoThread.acquireThread("test");
    EventLoop loop = thread.getLoop();
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeConnections connections =
          new NodeConnections(
              "127.0.0.1:" + node.getLocalPort(), credentials, false, loop, index -> loop);
      ManagedChannel outdated = connections.getChannel(0);
      writeCertificate();

      connections.connectChannels(true, 0);

      ManagedChannel current = connections.getChannel(0);
      List.of(outdated, current).forEach(ManagedChannel::shutdownNow);
      assertThat(current).isNotSameAs(outdated);
    } finally {
      thread.releaseThread();
    }
  }

  private void writeCertificate() throws IOException, InterruptedException {
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=client"
            + " -keyout client.key -out client.pem";
    Process process = new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start();
    assertThat(process.waitFor()).as(command).isZero();
  }
}
