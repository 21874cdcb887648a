package io.ecstream.server.security;

import io.ecstream.config.certificates.Credential;
import io.ecstream.config.certificates.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;

/** Creates BoringSSL contexts for TLS 1.3, by default with a certificate on both sides. */
public final class TlsContexts {
  private TlsContexts() {}

  public static SslContext createServerContext(TlsFiles files) {
    return buildContext(prepareServerContext(files));
  }

  /**
   * Returns a context that also admits a client without a certificate, so the protocol must check
   * the session. A certificate that is presented must still be valid.
   */
  public static SslContext createOptionalAuthServerContext(TlsFiles files) {
    return buildContext(prepareServerContext(files).clientAuth(ClientAuth.OPTIONAL));
  }

  /** Returns a server configuration to which a protocol can add its own settings. */
  public static SslContextBuilder prepareServerContext(TlsFiles files) {
    Credential credential = Credential.read(files);
    return applyCommonSettings(
        SslContextBuilder.forServer(credential.key(), credential.chain())
            .clientAuth(ClientAuth.REQUIRE),
        files);
  }

  /** Returns a context that also verifies the host name of the server. */
  public static SslContext createClientContext(TlsFiles files) {
    Credential credential = Credential.read(files);
    return buildContext(
        applyCommonSettings(
            SslContextBuilder.forClient()
                .keyManager(credential.key(), credential.chain())
                .endpointIdentificationAlgorithm("HTTPS"),
            files));
  }

  public static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw TlsFiles.createUnusableError(e);
    }
  }

  private static SslContextBuilder applyCommonSettings(SslContextBuilder builder, TlsFiles files) {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        // The key store is in memory only. The default type would run PBKDF2 over the key.
        .keyStoreType("JKS")
        .trustManager(Credential.readCertificates(files.authorityFile()));
  }
}
