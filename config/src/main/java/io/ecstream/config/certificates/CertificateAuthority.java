package io.ecstream.config.certificates;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs the ECDSA P-256 certificates of one cluster. */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Credential root;

  CertificateAuthority(Credential root) {
    this.root = root;
  }

  static Credential createRootCredential(String clusterId) throws IOException {
    KeyPair keys = generateKeys();
    X500Name subject = buildSubject("authority", clusterId);
    X509v3CertificateBuilder builder =
        prepareCertificate(subject, subject, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Credential(List.of(signCertificate(builder, keys.getPrivate())), keys.getPrivate());
  }

  /** Returns a new credential, which a server can use on {@code hosts}, if there are any. */
  Credential issueCredential(Identity identity, List<String> hosts, List<String> uris)
      throws IOException {
    KeyPair keys = generateKeys();
    X509CertificateHolder issuer = parseCertificate(root.chain().getFirst());
    X500Name subject = buildSubject(identity.kind().toString(), identity.name());
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        prepareCertificate(issuer.getSubject(), subject, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
    GeneralName[] names =
        Stream.concat(
                hosts.stream().map(CertificateAuthority::toGeneralName),
                uris.stream()
                    .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
            .toArray(GeneralName[]::new);
    if (names.length > 0) {
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    return new Credential(List.of(signCertificate(builder, root.key())), keys.getPrivate());
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X500Name buildSubject(String unit, String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.OU, unit).addRDN(BCStyle.CN, commonName).build();
  }

  private static X509v3CertificateBuilder prepareCertificate(
      X500Name issuer, X500Name subject, KeyPair keys) throws IOException {
    Instant now = Instant.now();
    SubjectPublicKeyInfo publicKey =
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    return new X509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder parseCertificate(X509Certificate certificate)
      throws IOException {
    try {
      return new JcaX509CertificateHolder(certificate);
    } catch (CertificateException e) {
      throw new IOException("the certificate of the authority is invalid", e);
    }
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey) throws IOException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    } catch (OperatorCreationException | CertificateException e) {
      throw new IOException(
          "cannot sign with the key of the authority, which must be an ECDSA key", e);
    }
  }

  private static KeyPair generateKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM cannot generate P-256 keys", e);
    }
  }
}
