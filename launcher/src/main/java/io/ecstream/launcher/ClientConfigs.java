package io.ecstream.launcher;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.TlsFiles;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.Identity;
import io.ecstream.config.certificates.IdentityFiles;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;

/** Derives the configuration of a client from that of its cluster. */
public final class ClientConfigs {
  private ClientConfigs() {}

  /**
   * Returns a configuration for producing and consuming, with the {@code client} certificate, or
   * with {@code admin} on a machine that has only that key.
   */
  public static ClientConfig create(ClusterConfig config) {
    boolean hasOnlyAdminKey =
        !hasReadableKey(config, Identity.CLIENT) && hasReadableKey(config, Identity.ADMIN);
    return createWithIdentity(config, hasOnlyAdminKey ? Identity.ADMIN : Identity.CLIENT);
  }

  /** Returns a configuration for administrative calls, with the {@code admin} certificate. */
  public static ClientConfig createAdmin(ClusterConfig config) {
    return createWithIdentity(config, Identity.ADMIN);
  }

  private static ClientConfig createWithIdentity(ClusterConfig config, Identity identity) {
    ClientConfig plaintext =
        new ClientConfig(
                getApiAddresses(config, NodeRole.SOURCE), getApiAddresses(config, NodeRole.SINK))
            .withClusterId(config.clusterId());
    IdentityFiles files = IdentityFiles.findFiles(config, identity.name());
    if (files == null) {
      return plaintext;
    }
    return plaintext.withTls(
        new TlsFiles(files.authorityFile(), files.certificateFile(), files.keyFile()));
  }

  private static boolean hasReadableKey(ClusterConfig config, Identity identity) {
    IdentityFiles files = IdentityFiles.findFiles(config, identity.name());
    return files != null && Files.isReadable(files.keyFile());
  }

  private static List<String> getApiAddresses(ClusterConfig config, NodeRole role) {
    return config.getNodes(role).stream()
        .map(node -> Objects.requireNonNull(node.apiAddress()))
        .toList();
  }
}
