package io.ecstream.config.certificates;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Fills the {@code tls_directory} of a cluster. */
public final class CertificateGenerator {
  private static final Pattern LIMITED_NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  private CertificateGenerator() {}

  /**
   * Creates the certificate authority if the directory has no key or certificate, and a certificate
   * and key for each node, {@code client} and {@code admin} that has no certificate. An existing
   * certificate is kept unless it lacks a host of its node.
   *
   * @throws ConfigException if a certificate is missing and so is a file of the authority
   */
  public static void writeCertificates(ClusterConfig config) {
    writeCertificates(config, List.of());
  }

  /**
   * If the directory has the authority's key, also replaces the credentials of the nodes {@code
   * reissuedIds}.
   */
  public static void writeCertificates(ClusterConfig config, List<String> reissuedIds) {
    Path directory = getTlsDirectory(config);
    boolean canSign =
        Files.exists(IdentityFiles.locate(directory, IdentityFiles.AUTHORITY_NAME).keyFile());
    Map<Identity, List<String>> missingIdentities = listIdentitiesWithHosts(config);
    missingIdentities
        .entrySet()
        .removeIf(
            entry -> {
              String name = entry.getKey().name();
              Path file = IdentityFiles.locate(directory, name).certificateFile();
              return !(canSign && reissuedIds.contains(name))
                  && hasContent(file)
                  && CertificateHosts.coversHosts(file, entry.getValue());
            });
    if (missingIdentities.isEmpty()) {
      return;
    }
    try {
      Files.createDirectories(directory);
      createAuthorityIfAbsent(directory, config.clusterId());
      CertificateAuthority authority =
          openAuthority(directory, formatCertificates(missingIdentities));
      for (Map.Entry<Identity, List<String>> entry : missingIdentities.entrySet()) {
        Credential credential =
            authority.issueCredential(entry.getKey(), entry.getValue(), List.of());
        IdentityFiles files = IdentityFiles.locate(directory, entry.getKey().name());
        // An interruption must not leave the old certificate beside the new key.
        Files.deleteIfExists(files.certificateFile());
        credential.write(files);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write certificates to " + directory + ": " + e, e);
    }
  }

  /**
   * Fills {@code outputDirectory} like the {@code tls_directory} of a client's machine, with a
   * certificate that is limited to {@code scope}.
   */
  public static void writeLimitedCertificate(
      ClusterConfig config, String name, ClientScope scope, Path outputDirectory) {
    if (!LIMITED_NAME_PATTERN.matcher(name).matches()) {
      throw new ConfigException(
          "the certificate's name is '%s', expected 1 to 64 letters, digits, '.', '_' or '-'"
              .formatted(name));
    }
    List<String> uris = scope.encodeUris();
    Path directory = getTlsDirectory(config);
    IdentityFiles files = IdentityFiles.locate(outputDirectory, Identity.CLIENT.name());
    try {
      Credential credential =
          openAuthority(directory, "a certificate with OU=limited and the URIs " + uris)
              .issueCredential(new Identity(Identity.Kind.LIMITED, name), List.of(), uris);
      Files.createDirectories(outputDirectory);
      try (DirectoryStream<Path> existingFiles = Files.newDirectoryStream(outputDirectory)) {
        if (existingFiles.iterator().hasNext()) {
          throw new ConfigException(outputDirectory + " is not empty; name a new directory");
        }
      }
      Files.copy(IdentityFiles.locate(directory, name).authorityFile(), files.authorityFile());
      credential.write(files);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write a certificate to " + outputDirectory + ": " + e, e);
    }
  }

  private static Path getTlsDirectory(ClusterConfig config) {
    Path directory = config.tlsDirectory();
    if (directory == null) {
      throw new ConfigException("cannot write certificates: tls_directory is not set");
    }
    return directory;
  }

  /** A full disk or a power loss can leave an empty file, which counts as missing. */
  private static boolean hasContent(Path file) {
    return file.toFile().length() > 0;
  }

  private static Map<Identity, List<String>> listIdentitiesWithHosts(ClusterConfig config) {
    Map<Identity, List<String>> identities = new LinkedHashMap<>();
    identities.put(Identity.CLIENT, List.of());
    identities.put(Identity.ADMIN, List.of());
    for (NodeConfig node : config.nodes()) {
      identities.put(
          Identity.forNode(node.id()),
          node.getAddresses().stream()
              .map(address -> HostPort.parse(address).host())
              .distinct()
              .toList());
    }
    return identities;
  }

  private static void createAuthorityIfAbsent(Path directory, String clusterId) throws IOException {
    IdentityFiles files = IdentityFiles.locate(directory, IdentityFiles.AUTHORITY_NAME);
    if (!hasContent(files.certificateFile())) {
      requireNoCredentials(directory, files);
      CertificateAuthority.createRootCredential(clusterId).write(files);
    }
  }

  /** {@code description} names the certificates that are to be issued. */
  private static CertificateAuthority openAuthority(Path directory, String description) {
    IdentityFiles files = IdentityFiles.locate(directory, IdentityFiles.AUTHORITY_NAME);
    if (!Files.exists(files.keyFile())) {
      throw new ConfigException(
          "cannot sign new certificates without "
              + files.keyFile()
              + ": restore it, run this command on the machine that has it, or let your own authority issue "
              + description);
    }
    Credential root = Credential.readVerifiedPair(files);
    try {
      root.chain().getFirst().checkValidity();
    } catch (CertificateException e) {
      throw new ConfigException(
          "cannot sign new certificates: %s is outside its validity period (%s); correct the clock, or stop the cluster and empty %s to create a new authority and replace all certificates"
              .formatted(files.certificateFile(), e.getMessage(), directory),
          e);
    }
    return new CertificateAuthority(root);
  }

  private static String formatCertificates(Map<Identity, List<String>> identities) {
    return identities.entrySet().stream()
        .map(
            entry ->
                entry.getKey().name()
                    + ".pem"
                    + (entry.getValue().isEmpty() ? "" : " for " + entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  /** A new authority would replace the old one's key, and no node would accept what it signs. */
  private static void requireNoCredentials(Path directory, IdentityFiles authority)
      throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.{key,pem}")) {
      if (files.iterator().hasNext()) {
        throw new ConfigException(
            "cannot sign new certificates without %s: copy it from any node, or empty %s to create a new authority and replace all certificates"
                .formatted(authority.certificateFile(), directory));
      }
    }
  }
}
