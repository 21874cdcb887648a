package io.ecstream.cli.cluster;

import io.ecstream.cli.ConfigOption;
import io.ecstream.config.certificates.CertificateGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "certificates",
    description =
        "Write the certificates that are missing or lack a node's host, as after an edit of the file.")
final class CertificatesCommand implements Runnable {
  @Mixin private ConfigOption configOption;

  @Override
  public void run() {
    CertificateGenerator.writeCertificates(configOption.readConfig());
  }
}
