package io.ecstream.cli.produce;

import io.ecstream.client.ClientConfig;
import io.ecstream.config.certificates.ClientScope;
import io.ecstream.config.certificates.Credential;
import io.ecstream.config.certificates.Identity;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;

/**
 * The start of the producer ids that {@code produce} derives. A limited client's are under the
 * prefix of its certificate, so that no other limited client can fence them.
 */
final class ProducerIdPrefix {
  private static final String DEFAULT_PREFIX = "csv-";

  private ProducerIdPrefix() {}

  static String selectPrefix(ClientConfig config) {
    if (config.tls() == null) {
      return DEFAULT_PREFIX;
    }
    X509Certificate certificate =
        Credential.readCertificates(config.tls().certificate()).getFirst();
    Optional<Identity.Kind> kind = Identity.fromCertificate(certificate).map(Identity::kind);
    return kind.equals(Optional.of(Identity.Kind.LIMITED))
        ? selectPrefix(ClientScope.fromCertificate(certificate))
        : DEFAULT_PREFIX;
  }

  /** Throws if the choice is ambiguous, since a file is sent again under another prefix. */
  static String selectPrefix(ClientScope scope) {
    List<String> prefixes = scope.producerPrefixes().stream().sorted().toList();
    if (prefixes.isEmpty() || prefixes.stream().anyMatch(DEFAULT_PREFIX::startsWith)) {
      return DEFAULT_PREFIX;
    }
    List<String> explicitPrefixes =
        prefixes.stream().filter(prefix -> prefix.endsWith(DEFAULT_PREFIX)).toList();
    if (explicitPrefixes.size() == 1) {
      return explicitPrefixes.getFirst();
    }
    if (prefixes.size() == 1) {
      return prefixes.getFirst() + DEFAULT_PREFIX;
    }
    throw new IllegalArgumentException(
        "the certificate has the producer prefixes %s, and produce needs one for its ids. Nothing was sent. Issue a certificate with exactly one prefix that ends in '%s'"
            .formatted(prefixes, DEFAULT_PREFIX));
  }
}
