package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The JDK's ahead-of-time caches of each role's classes, which {@code bin/aot-caches.sh} creates
 * (journal/start-time.md).
 */
final class AotCaches {
  /** Set by {@code bin/ecstream}; absent under an IDE or a test runner. */
  static final String DIRECTORY_PROPERTY = "ecstream.aot.directory";

  /** True while the cluster that creates the caches is started. */
  private static final String TRAINING_PROPERTY = "ecstream.aot.training";

  private AotCaches() {}

  static boolean isTraining() {
    return Boolean.getBoolean(TRAINING_PROPERTY);
  }

  /** In training, the first node of each role writes the role's cache when it is terminated. */
  static List<String> createOptions(ClusterConfig config, NodeConfig node) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null) {
      return List.of();
    }
    Path file = Path.of(directory, EnumNames.format(node.role()) + ".aot");
    if (isTraining()) {
      boolean isFirstOfRole = config.getNodes(node.role()).getFirst().equals(node);
      return isFirstOfRole ? List.of("-XX:AOTCacheOutput=" + file) : List.of();
    }
    return Files.exists(file) ? List.of("-XX:AOTCache=" + file) : List.of();
  }
}
