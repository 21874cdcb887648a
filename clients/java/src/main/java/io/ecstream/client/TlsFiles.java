package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.CertificateValidity;
import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * The PEM files of a client for mutual TLS. A client reads them again while it cannot connect to a
 * node, so they can be renewed while it runs.
 *
 * @param caCertificate the certificate of the authority that signed the nodes' certificates
 * @param certificate the client's own certificate
 * @param privateKey its unencrypted PKCS #8 key
 */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
  /** Reads the files, for a plain gRPC channel. */
  public ChannelCredentials loadCredentials() {
    try {
      List<X509Certificate> authorities = readValidCertificates(caCertificate, Integer.MAX_VALUE);
      // The further certificates of a chain are issuers, not alternatives.
      readValidCertificates(certificate, 1);
      TlsChannelCredentials credentials =
          (TlsChannelCredentials)
              TlsChannelCredentials.newBuilder()
                  .trustManager(createTrustManagers(authorities))
                  .keyManager(certificate.toFile(), privateKey.toFile())
                  .build();
      checkKeyFormat(credentials);
      return credentials;
    } catch (IOException | GeneralSecurityException e) {
      throw createReadError(e);
    }
  }

  /** Returns the bytes of each file. */
  List<ByteString> readContents() {
    List<ByteString> contents = new ArrayList<>();
    for (Path file : List.of(caCertificate, certificate, privateKey)) {
      try (InputStream input = new FileInputStream(file.toFile())) {
        contents.add(ByteString.readFrom(input));
      } catch (IOException e) {
        throw createReadError(e);
      }
    }
    return contents;
  }

  private static ClientException createReadError(Exception cause) {
    return new ClientException("cannot read a TLS file: " + cause.getMessage(), cause);
  }

  /** gRPC would trust only the last authority of each subject, which a renewed one shares. */
  private static TrustManager[] createTrustManagers(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }

  /** gRPC parses the key only when it creates a channel, and its error names no file. */
  private void checkKeyFormat(TlsChannelCredentials credentials) throws IOException {
    try {
      SslContextBuilder.forClient()
          .keyManager(
              new ByteArrayInputStream(credentials.getCertificateChain()),
              new ByteArrayInputStream(credentials.getPrivateKey()));
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "%s is not an unencrypted PKCS#8 key; 'openssl pkey -in %s' converts other formats"
              .formatted(privateKey, privateKey),
          e);
    }
  }

  private static List<X509Certificate> readValidCertificates(Path file, int maxCertificateCount)
      throws IOException {
    List<X509Certificate> certificates;
    try (InputStream input = new FileInputStream(file.toFile())) {
      certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .limit(maxCertificateCount)
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
    } catch (CertificateException e) {
      throw new IOException(file + " is not a certificate: " + e.getMessage(), e);
    }
    Optional<String> error = CertificateValidity.findFileError(file, certificates, Instant.now());
    if (error.isPresent()) {
      throw new ClientException(error.get());
    }
    return certificates;
  }
}
