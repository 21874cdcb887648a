package io.ecstream.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The PEM files of a client for mutual TLS.
 *
 * @param caCertificate the certificate of the authority that signed the nodes' certificates
 * @param certificate the client's own certificate
 * @param privateKey its unencrypted PKCS #8 key
 */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
  ChannelCredentials loadCredentials() {
    try {
      return TlsChannelCredentials.newBuilder()
          .trustManager(caCertificate.toFile())
          .keyManager(certificate.toFile(), privateKey.toFile())
          .build();
    } catch (IOException e) {
      throw new ClientException("cannot read a TLS file: " + e.getMessage(), e);
    }
  }
}
