package io.ecstream.config.certificates;

import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The holder of a certificate. The subject's organizational unit (OU) is the kind in lower case,
 * and its common name (CN) is the name.
 */
public record Identity(Kind kind, String name) {
  public static final Identity CLIENT = new Identity(Kind.CLIENT, "client");
  public static final Identity ADMIN = new Identity(Kind.ADMIN, "admin");

  /** What a certificate permits; see docs/reference/security.md. */
  public enum Kind {
    NODE,
    CLIENT,
    /** A client with a {@link ClientScope}. */
    LIMITED,
    ADMIN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static Identity forNode(String nodeId) {
    return new Identity(Kind.NODE, nodeId);
  }

  /** Returns the identity of the peer of {@code session}, or empty if it has none. */
  public static Optional<Identity> fromSession(SSLSession session) {
    return findPeerCertificate(session).flatMap(Identity::fromCertificate);
  }

  public static Optional<X509Certificate> findPeerCertificate(SSLSession session) {
    try {
      return Optional.of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the identity in {@code certificate}, or empty if its subject lacks a kind or a name.
   */
  public static Optional<Identity> fromCertificate(X509Certificate certificate) {
    LdapName subject;
    try {
      subject = new LdapName(certificate.getSubjectX500Principal().getName());
    } catch (InvalidNameException e) {
      return Optional.empty();
    }
    Optional<String> unit = findAttribute(subject, "OU");
    for (Kind kind : Kind.values()) {
      if (unit.equals(Optional.of(kind.toString()))) {
        return findAttribute(subject, "CN").map(name -> new Identity(kind, name));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findAttribute(LdapName subject, String type) {
    for (Rdn attribute : subject.getRdns()) {
      if (attribute.getType().equals(type)) {
        return Optional.of(attribute.getValue().toString());
      }
    }
    return Optional.empty();
  }

  @Override
  public String toString() {
    return kind + " '" + name + "'";
  }
}
