package io.ecstream.config.certificates;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.config.ConfigException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The producer ids and subscriptions that a certificate of the kind {@code limited} may use. Each
 * entry is a URI among its subject alternative names; see docs/reference/security.md.
 */
public record ClientScope(
    Set<String> producerIds, Set<String> producerPrefixes, Set<String> subscriptions) {
  private static final String PRODUCER_ID_URI = "ecstream:producer-id:";
  private static final String PRODUCER_PREFIX_URI = "ecstream:producer-prefix:";
  private static final String SUBSCRIPTION_URI = "ecstream:subscription:";

  /** The tag of uniformResourceIdentifier in RFC 5280's GeneralName. */
  private static final int URI_NAME_TYPE = 6;

  /** Nodes accept certificate chains of up to 100 KiB. */
  private static final int MAX_URI_BYTES = 16 << 10;

  /** Throws {@link ConfigException} for an empty entry, since an empty prefix matches every id. */
  public ClientScope {
    if (Stream.of(producerIds, producerPrefixes, subscriptions).anyMatch(set -> set.contains(""))) {
      throw new ConfigException("a producer id, producer prefix or subscription name is empty");
    }
  }

  /** Throws {@link ConfigException} if an entry of {@code certificate} is malformed. */
  public static ClientScope fromCertificate(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      List<String> uris =
          Stream.ofNullable(names)
              .flatMap(Collection::stream)
              .filter(name -> name.getFirst().equals(URI_NAME_TYPE))
              .map(name -> name.get(1).toString())
              .toList();
      return new ClientScope(
          decodeEntries(uris, PRODUCER_ID_URI),
          decodeEntries(uris, PRODUCER_PREFIX_URI),
          decodeEntries(uris, SUBSCRIPTION_URI));
    } catch (CertificateParsingException | IllegalArgumentException e) {
      throw new ConfigException("a subject alternative name is malformed: " + e.getMessage(), e);
    }
  }

  public boolean permitsProducer(String producerId) {
    return producerIds.contains(producerId)
        || producerPrefixes.stream().anyMatch(producerId::startsWith);
  }

  public boolean permitsSubscription(String name) {
    return subscriptions.contains(name);
  }

  /** Throws {@link ConfigException} if there is no entry, or the entries exceed a certificate. */
  List<String> encodeUris() {
    List<String> uris =
        Stream.of(
                encodeEntries(producerIds, PRODUCER_ID_URI),
                encodeEntries(producerPrefixes, PRODUCER_PREFIX_URI),
                encodeEntries(subscriptions, SUBSCRIPTION_URI))
            .flatMap(List::stream)
            .toList();
    if (uris.isEmpty()) {
      throw new ConfigException(
          "the certificate would permit nothing; pass --producer-id, --producer-prefix or --subscription");
    }
    int byteCount = uris.stream().mapToInt(String::length).sum();
    if (byteCount > MAX_URI_BYTES) {
      throw new ConfigException(
          "the certificate's entries take %d bytes, and the limit is %d; use a prefix, or several certificates"
              .formatted(byteCount, MAX_URI_BYTES));
    }
    return uris;
  }

  /** URLEncoder and URLDecoder write and read a space as a plus sign, unlike RFC 3986. */
  private static List<String> encodeEntries(Set<String> entries, String uriPrefix) {
    return entries.stream()
        .sorted()
        .map(entry -> uriPrefix + URLEncoder.encode(entry, UTF_8).replace("+", "%20"))
        .toList();
  }

  private static Set<String> decodeEntries(List<String> uris, String uriPrefix) {
    return uris.stream()
        .filter(uri -> uri.startsWith(uriPrefix))
        .map(uri -> URLDecoder.decode(uri.substring(uriPrefix.length()).replace("+", "%2B"), UTF_8))
        .collect(Collectors.toUnmodifiableSet());
  }
}
