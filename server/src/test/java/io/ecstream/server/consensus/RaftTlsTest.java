package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Objects;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Authentication on the Raft port, which uses the Netty that Ratis bundles. */
class RaftTlsTest {
  private static final String CERTIFIED_HOST = "127.0.0.1";

  private static ControllerGroup group;
  private static Path tlsDirectory;

  @BeforeAll
  static void startGroup(@TempDir Path directory) {
    group = new ControllerGroup(directory);
    tlsDirectory = group.enableTls();
    group.startAll();
    group.waitForConvergence();
  }

  @AfterAll
  static void stopGroup() {
    group.close();
  }

  @Test
  void acceptsOnlyControllerCertificates() {
    assertThat(callRaftPort("controller-1", CERTIFIED_HOST).getCode())
        .isEqualTo(InboundFilter.REFUSED_BY_GATE.getCode());
    for (String name : new String[] {"client", "admin", "source-0"}) {
      assertThat(callRaftPort(name, CERTIFIED_HOST).getCode())
          .isEqualTo(Status.Code.PERMISSION_DENIED);
    }
  }

  @Test
  void refusesAServerWhoseCertificateNamesAnotherHost() {
    Status status = callRaftPort("controller-1", "other.invalid");

    assertThat(status.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(status.asException()).hasRootCauseInstanceOf(CertificateException.class);
  }

  /**
   * Sends controller-0 a vote request below every admission floor, with the certificate of {@code
   * name}. {@code expectedHost} is only compared with the server's certificate.
   */
  private static Status callRaftPort(String name, String expectedHost) {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(group.getSettings("controller-0").getListenAddress())
            .overrideAuthority(expectedHost)
            .proxyDetector(address -> null)
            .sslContext(
                Objects.requireNonNull(
                    GrpcUtil.buildSslContextForClient(RaftTls.createConfig(tlsDirectory, name))))
            .build();
    try {
      RaftServerProtocolServiceGrpc.newBlockingStub(channel)
          .requestVote(RequestVoteRequestProto.getDefaultInstance());
      return Status.OK;
    } catch (StatusRuntimeException exception) {
      return exception.getStatus();
    } finally {
      channel.shutdownNow();
    }
  }
}
