package io.ecstream.config.certificates;

import java.io.IOException;
import java.io.StringReader;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** Converts OpenSSL's traditional key formats: PKCS#1 for RSA, and SEC1 for elliptic curves. */
final class TraditionalKeys {
  private TraditionalKeys() {}

  /** Returns the PKCS#8 encoding of the first unencrypted key in {@code pemText}. */
  static byte[] convertToPkcs8(String pemText) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(pemText))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        if (block instanceof PEMKeyPair pair) {
          return pair.getPrivateKeyInfo().getEncoded();
        }
      }
    }
    throw new IOException(
        "expected an unencrypted PEM key; 'openssl pkey -in FILE' decrypts an encrypted one");
  }
}
