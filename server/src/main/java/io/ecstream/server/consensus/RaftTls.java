package io.ecstream.server.consensus;

import io.ecstream.config.certificates.Identity;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSession;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.security.TlsConf.CertificatesConf;
import org.apache.ratis.security.TlsConf.PrivateKeyConf;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;

/** Mutual TLS on the Raft port. */
final class RaftTls {
  private RaftTls() {}

  static GrpcTlsConfig createConfig(Path tlsDirectory, String nodeId) {
    return GrpcTlsConfig.newBuilder()
        .setMutualTls(true)
        .setTrustCertificates(new CertificatesConf(tlsDirectory.resolve("ca.pem").toFile()))
        .setKeyCertificates(new CertificatesConf(tlsDirectory.resolve(nodeId + ".pem").toFile()))
        .setPrivateKey(new PrivateKeyConf(tlsDirectory.resolve(nodeId + ".key").toFile()))
        .build();
  }

  /** Returns whether the caller's verified certificate names one of {@code nodeIds}. */
  static boolean isCallerAmong(Attributes call, List<String> nodeIds) {
    SSLSession session = call.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    return session != null
        && Identity.fromSession(session)
            .filter(caller -> nodeIds.stream().map(Identity::forNode).anyMatch(caller::equals))
            .isPresent();
  }
}
