package io.ecstream.server.security;

import io.ecstream.config.certificates.Credential;
import io.ecstream.config.certificates.IdentityFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;

/** Creates BoringSSL contexts for TLS 1.3, by default with a certificate on both sides. */
public final class TlsContexts {
  private TlsContexts() {}

  /**
   * A resumed session skips the check of its certificate, which may have expired. Netty reads the
   * property once, so call this before any use of TLS.
   */
  public static void disableSessionResumption() {
    System.setProperty("jdk.tls.server.enableSessionTicketExtension", "false");
  }

  public static SslContext createServerContext(TlsMaterial material) {
    return buildContext(prepareServerContext(material));
  }

  /**
   * Returns a context that also admits a client without a certificate, so the protocol must check
   * the session. A certificate that is presented must still be valid.
   */
  public static SslContext createOptionalAuthServerContext(TlsMaterial material) {
    return buildContext(prepareServerContext(material).clientAuth(ClientAuth.OPTIONAL));
  }

  /** Returns a server configuration to which a protocol can add its own settings. */
  public static SslContextBuilder prepareServerContext(TlsMaterial material) {
    Credential credential = material.credential();
    return applyCommonSettings(
        SslContextBuilder.forServer(credential.key(), credential.chain())
            .clientAuth(ClientAuth.REQUIRE),
        material);
  }

  /** Returns a context that also verifies the host name of the server. */
  public static SslContext createClientContext(TlsMaterial material) {
    Credential credential = material.credential();
    return buildContext(
        applyCommonSettings(
            SslContextBuilder.forClient()
                .keyManager(credential.key(), credential.chain())
                .endpointIdentificationAlgorithm("HTTPS"),
            material));
  }

  public static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw IdentityFiles.createUnusableError(e);
    }
  }

  private static SslContextBuilder applyCommonSettings(
      SslContextBuilder builder, TlsMaterial material) {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        // The key store is in memory only. The default type would run PBKDF2 over the key.
        .keyStoreType("JKS")
        .trustManager(material.authorities());
  }
}
