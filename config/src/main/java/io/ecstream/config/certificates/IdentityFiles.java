package io.ecstream.config.certificates;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.protocol.CertificateValidity;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The PEM files of one identity in a {@code tls_directory}. Keys are unencrypted. */
public record IdentityFiles(Path authorityFile, Path certificateFile, Path keyFile) {
  static final String AUTHORITY_NAME = "ca";

  /** Returns the files of {@code name}: a node id, {@code client} or {@code admin}. */
  public static IdentityFiles locate(Path tlsDirectory, String name) {
    return new IdentityFiles(
        tlsDirectory.resolve(AUTHORITY_NAME + ".pem"),
        tlsDirectory.resolve(name + ".pem"),
        tlsDirectory.resolve(name + ".key"));
  }

  /** Returns the files of {@code name} in the cluster's directory, or null if it has no TLS. */
  public static @Nullable IdentityFiles findFiles(ClusterConfig config, String name) {
    Path tlsDirectory = config.tlsDirectory();
    return tlsDirectory == null ? null : locate(tlsDirectory, name);
  }

  /** Throws {@link ConfigException} if the clock is outside the validity period of a file. */
  public void checkValidityPeriods() {
    checkValidityPeriod(authorityFile, Credential.readCertificates(authorityFile));
    // The further certificates of a chain are issuers, not alternatives.
    checkValidityPeriod(
        certificateFile, Credential.readCertificates(certificateFile).subList(0, 1));
  }

  private static void checkValidityPeriod(Path file, List<X509Certificate> certificates) {
    Optional<String> error = CertificateValidity.findFileError(file, certificates, Instant.now());
    if (error.isPresent()) {
      throw new ConfigException(error.get());
    }
  }

  /** Returns the error for files from which no TLS context can be built. */
  public static ConfigException createUnusableError(SSLException cause) {
    return new ConfigException(
        "the files in tls_directory are not usable: " + cause.getMessage(), cause);
  }
}
