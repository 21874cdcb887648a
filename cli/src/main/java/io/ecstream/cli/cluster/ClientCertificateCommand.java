package io.ecstream.cli.cluster;

import io.ecstream.cli.ConfigOption;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.ClientScope;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "client-certificate",
    description = {
      "Write a client certificate that may use only some producer ids and subscriptions.",
      "Run it where the authority's key is. OUTPUT gets ca.pem, client.pem and client.key."
    })
final class ClientCertificateCommand implements Runnable {
  @Mixin private ConfigOption configOption;

  @Parameters(index = "0", paramLabel = "NAME", description = "The name that errors give it.")
  private String name;

  @Parameters(index = "1", paramLabel = "OUTPUT", description = "A new or empty directory.")
  private Path outputDirectory;

  @Option(names = "--producer-id", paramLabel = "ID", description = "Permit this id. Repeatable.")
  private Set<String> producerIds = new HashSet<>();

  @Option(
      names = "--producer-prefix",
      paramLabel = "PREFIX",
      description = "Permit every producer id that starts with this. Repeatable.")
  private Set<String> producerPrefixes = new HashSet<>();

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "Permit reading and advancing this subscription. Repeatable.")
  private Set<String> subscriptions = new HashSet<>();

  @Override
  public void run() {
    CertificateGenerator.writeLimitedCertificate(
        configOption.readConfig(),
        name,
        new ClientScope(producerIds, producerPrefixes, subscriptions),
        outputDirectory);
  }
}
