package io.ecstream.server.monitoring;

import io.ecstream.config.certificates.Identity;
import java.util.function.Predicate;

/**
 * Decides which HTTP requests a node answers.
 *
 * @param target the {@link #formatTarget} of this node
 * @param isRemoved whether a node id has been removed from the cluster; must be thread-safe
 */
public record AccessPolicy(String target, Predicate<String> isRemoved) {
  /** The optional request header that names the expected node. Any other node answers 421. */
  public static final String TARGET_HEADER = "Ecstream-Target";

  public static String formatTarget(String clusterId, String nodeId) {
    return clusterId + "/" + nodeId;
  }

  boolean admitsIdentity(Identity identity) {
    return identity.kind() != Identity.Kind.NODE || !isRemoved.test(identity.name());
  }
}
