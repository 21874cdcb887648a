package io.ecstream.config.certificates;

import io.ecstream.config.ConfigException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.util.IPAddress;

/** Compares the hosts of a node with the subject alternative names of its certificate. */
final class CertificateHosts {
  private CertificateHosts() {}

  static boolean coversHosts(Path certificateFile, List<String> hosts) {
    return hosts.stream()
        .allMatch(
            host -> readNames(certificateFile).stream().anyMatch(name -> matchesHost(name, host)));
  }

  private static List<GeneralName> readNames(Path file) {
    try {
      GeneralNames names =
          GeneralNames.fromExtensions(
              new JcaX509CertificateHolder(Credential.readCertificates(file).getFirst())
                  .getExtensions(),
              Extension.subjectAlternativeName);
      return names == null ? List.of() : List.of(names.getNames());
    } catch (CertificateEncodingException e) {
      throw new ConfigException("cannot read the hosts of %s: %s".formatted(file, e), e);
    }
  }

  /** A wildcard, which another authority may have issued, matches the first label (RFC 9525). */
  private static boolean matchesHost(GeneralName name, String host) {
    if (IPAddress.isValid(host)) {
      return name.getTagNo() == GeneralName.iPAddress
          && Arrays.equals(
              ASN1OctetString.getInstance(name.getName()).getOctets(),
              InetAddress.ofLiteral(host).getAddress());
    }
    String text = name.getName().toString();
    return name.getTagNo() == GeneralName.dNSName
        && (text.equalsIgnoreCase(host) || text.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*")));
  }
}
