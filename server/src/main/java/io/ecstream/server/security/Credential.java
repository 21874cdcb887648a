package io.ecstream.server.security;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** A certificate with its private key, and their PEM files. */
record Credential(X509CertificateHolder certificate, PrivateKey key) {
  static Credential read(TlsFiles files) throws IOException {
    return new Credential(
        readPem(files.certificateFile(), X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(files.keyFile(), PrivateKeyInfo.class)));
  }

  /** Writes the certificate last, so that its presence implies a complete key file. */
  void write(TlsFiles files) throws IOException {
    Files.deleteIfExists(files.keyFile());
    Files.createFile(
        files.keyFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    writePem(files.keyFile(), new JcaPKCS8Generator(key, null));
    writePem(files.certificateFile(), certificate);
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      Object content = new PEMParser(reader).readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " does not hold a PEM-encoded " + type.getSimpleName());
      }
      return type.cast(content);
    }
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
  }
}
