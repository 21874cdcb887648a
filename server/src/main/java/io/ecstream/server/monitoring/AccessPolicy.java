package io.ecstream.server.monitoring;

import io.ecstream.config.certificates.Identity;
import java.util.function.Predicate;

/**
 * Decides which HTTP requests a node answers.
 *
 * @param target the {@link io.ecstream.config.TargetHeader} value of this node
 * @param isRemoved whether a node id has been removed from the cluster; must be thread-safe
 */
public record AccessPolicy(String target, Predicate<String> isRemoved) {
  boolean admitsIdentity(Identity identity) {
    return switch (identity.kind()) {
      case NODE -> !isRemoved.test(identity.name());
      case CLIENT, ADMIN -> true;
      // The metrics name every subscription.
      case LIMITED -> false;
    };
  }
}
