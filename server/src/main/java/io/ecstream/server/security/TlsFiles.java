package io.ecstream.server.security;

import java.nio.file.Path;

/** The PEM files of one identity in a {@code tls_directory}. Keys are unencrypted PKCS#8. */
public record TlsFiles(Path authorityFile, Path certificateFile, Path keyFile) {
  static final String AUTHORITY_NAME = "ca";

  /** Returns the files of {@code name}: a node id, {@code client} or {@code admin}. */
  public static TlsFiles locate(Path tlsDirectory, String name) {
    return new TlsFiles(
        tlsDirectory.resolve(AUTHORITY_NAME + ".pem"),
        tlsDirectory.resolve(name + ".pem"),
        tlsDirectory.resolve(name + ".key"));
  }
}
