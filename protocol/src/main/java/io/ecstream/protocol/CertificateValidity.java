package io.ecstream.protocol;

import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** Describes, for nodes and clients, a clock outside the validity period of a certificate. */
public final class CertificateValidity {
  private CertificateValidity() {}

  /**
   * Returns an error message if none of {@code certificates}, the content of {@code file}, is valid
   * at {@code now}. One suffices, because a file may hold an expired authority and its successor.
   */
  @SuppressWarnings("JavaUtilDate") // X509Certificate has no other accessors.
  public static Optional<String> findFileError(
      Path file, List<X509Certificate> certificates, Instant now) {
    Optional<String> error = Optional.empty();
    for (X509Certificate certificate : certificates) {
      Instant start = certificate.getNotBefore().toInstant();
      Instant end = certificate.getNotAfter().toInstant();
      if (now.isBefore(start)) {
        error = Optional.of(formatError(file + " is not valid before " + start, now));
      } else if (now.isAfter(end)) {
        error = Optional.of(formatError(file + " expired at " + end, now));
      } else {
        return Optional.empty();
      }
    }
    return error;
  }

  /** Returns an error message if the validity period of a peer caused {@code failure}. */
  public static Optional<String> findHandshakeError(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException
          || cause instanceof CertificateNotYetValidException) {
        return Optional.of(
            formatError(
                "the peer's certificate is outside its validity period ("
                    + cause.getMessage()
                    + ")",
                Instant.now()));
      }
    }
    return Optional.empty();
  }

  private static String formatError(String problem, Instant now) {
    return ("%s, and this machine's clock reads %s; correct the clock, or renew the certificate"
            + " (docs/reference/security.md)")
        .formatted(problem, now.truncatedTo(ChronoUnit.SECONDS));
  }
}
