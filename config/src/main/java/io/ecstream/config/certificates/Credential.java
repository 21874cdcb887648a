package io.ecstream.config.certificates;

import io.ecstream.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A certificate chain with its private key, and their PEM files. JDK classes parse the certificates
 * and a PKCS#8 key, because loading BouncyCastle would cost every processor a second of CPU time.
 */
public record Credential(List<X509Certificate> chain, PrivateKey key) {
  private static final Pattern KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
  private static final int PEM_LINE_LENGTH = 64;

  /** Throws {@link ConfigException} if a file is missing or invalid. */
  public static Credential read(IdentityFiles files) {
    List<X509Certificate> chain = readCertificates(files.certificateFile());
    String algorithm = chain.getFirst().getPublicKey().getAlgorithm();
    return new Credential(chain, readKey(files.keyFile(), algorithm));
  }

  /** Like {@link #read}, but also throws unless the key belongs to the first certificate. */
  public static Credential readVerifiedPair(IdentityFiles files) {
    Credential credential = read(files);
    try {
      if (credential.hasMatchingKey()) {
        return credential;
      }
    } catch (GeneralSecurityException e) {
      throw createReadError(files.keyFile(), e);
    }
    throw new ConfigException(
        "%s is not the key of the first certificate in %s; copy the two files that were written together"
            .formatted(files.keyFile(), files.certificateFile()));
  }

  private boolean hasMatchingKey() throws GeneralSecurityException {
    PublicKey publicKey = chain.getFirst().getPublicKey();
    if (key instanceof RSAKey rsaKey && publicKey instanceof RSAKey rsaPublicKey) {
      return rsaKey.getModulus().equals(rsaPublicKey.getModulus());
    }
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : key.getAlgorithm());
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signatureBytes);
  }

  /** Returns at least one certificate, or throws {@link ConfigException}. */
  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (IOException | CertificateException e) {
      throw createReadError(file, e);
    }
  }

  private static PrivateKey readKey(Path file, String algorithm) {
    try {
      String text = Files.readString(file);
      Matcher pem = KEY_PATTERN.matcher(text);
      byte[] encodedKey =
          pem.find()
              ? Base64.getMimeDecoder().decode(pem.group(1))
              : TraditionalKeys.convertToPkcs8(text);
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw createReadError(file, e);
    }
  }

  /** Returns the error for a TLS file that is missing or invalid. */
  public static ConfigException createReadError(Path file, Exception cause) {
    return new ConfigException(
        "cannot read %s (%s): copy it from the tls_directory that 'ecstream cluster init' wrote"
            .formatted(file, cause),
        cause);
  }

  /** Writes the certificate last, so that its presence implies a complete key file. */
  void write(IdentityFiles files) throws IOException {
    Files.deleteIfExists(files.keyFile());
    Files.createFile(
        files.keyFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(files.keyFile(), formatPem("PRIVATE KEY", key.getEncoded()));
    StringBuilder certificates = new StringBuilder();
    try {
      for (X509Certificate certificate : chain) {
        certificates.append(formatPem("CERTIFICATE", certificate.getEncoded()));
      }
    } catch (CertificateEncodingException e) {
      throw new IOException(e);
    }
    Files.writeString(files.certificateFile(), certificates);
  }

  private static String formatPem(String label, byte[] content) {
    String body = Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
