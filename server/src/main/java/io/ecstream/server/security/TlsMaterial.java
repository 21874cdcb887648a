package io.ecstream.server.security;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.ecstream.config.ConfigException;
import io.ecstream.config.certificates.Credential;
import io.ecstream.config.certificates.Identity;
import io.ecstream.config.certificates.IdentityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One version of a node's TLS files.
 *
 * @param contents the bytes of each file, read before the files were parsed
 */
public record TlsMaterial(
    List<ByteString> contents, Credential credential, List<X509Certificate> authorities) {

  /** Throws {@link ConfigException} unless the files are valid now, and the key matches. */
  static TlsMaterial read(IdentityFiles files) {
    List<ByteString> contents = readContents(files);
    files.checkValidityPeriods();
    return new TlsMaterial(
        contents,
        Credential.readVerifiedPair(files),
        Credential.readCertificates(files.authorityFile()));
  }

  boolean matchesFiles(IdentityFiles files) {
    return contents.equals(readContents(files));
  }

  X509Certificate getCertificate() {
    return credential.chain().getFirst();
  }

  Optional<Identity> findIdentity() {
    return Identity.fromCertificate(getCertificate());
  }

  /** Returns the authority that signed the chain. Of several, it is the one that expires last. */
  X509Certificate getAuthority() {
    Comparator<X509Certificate> byExpiry = Comparator.comparing(X509Certificate::getNotAfter);
    return authorities.stream()
        .max(Comparator.comparing(this::isIssuer).thenComparing(byExpiry))
        .orElseThrow();
  }

  /** Throws {@link ConfigException} if peers would not accept this in place of {@code loaded}. */
  void checkReplacement(TlsMaterial loaded) {
    if (!findIdentity().equals(loaded.findIdentity())) {
      throw new ConfigException(
          "the new certificate has the subject '%s', but this node has '%s'"
              .formatted(
                  getCertificate().getSubjectX500Principal(),
                  loaded.getCertificate().getSubjectX500Principal()));
    }
    try {
      verifyChain(credential.chain(), Instant.now());
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          "no authority in ca.pem has signed the node's certificate: " + e.getMessage(), e);
    }
  }

  /** Returns the earliest expiry on the path from an authority to the first of {@code chain}. */
  @CanIgnoreReturnValue
  @SuppressWarnings("JavaUtilDate") // PKIXParameters has no other setter.
  Instant verifyChain(List<X509Certificate> chain, Instant now) throws GeneralSecurityException {
    X509CertSelector target = new X509CertSelector();
    target.setCertificate(chain.getFirst());
    PKIXBuilderParameters parameters =
        new PKIXBuilderParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()),
            target);
    parameters.setRevocationEnabled(false);
    parameters.setDate(Date.from(now));
    parameters.addCertStore(
        CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
    return CertPathBuilder.getInstance("PKIX")
        .build(parameters)
        .getCertPath()
        .getCertificates()
        .stream()
        .map(certificate -> getExpiry((X509Certificate) certificate))
        .min(Comparator.naturalOrder())
        .orElse(getExpiry(chain.getFirst()));
  }

  @SuppressWarnings("JavaUtilDate") // X509Certificate has no other accessors.
  static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private boolean isIssuer(X509Certificate authority) {
    try {
      credential.chain().getLast().verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException otherKey) {
      return false;
    }
  }

  private static List<ByteString> readContents(IdentityFiles files) {
    return Stream.of(files.certificateFile(), files.keyFile(), files.authorityFile())
        .map(TlsMaterial::readContent)
        .toList();
  }

  private static ByteString readContent(Path file) {
    try {
      return ByteString.copyFrom(Files.readAllBytes(file));
    } catch (IOException e) {
      throw Credential.createReadError(file, e);
    }
  }
}
