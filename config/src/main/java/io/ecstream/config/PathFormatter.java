package io.ecstream.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the paths of {@code file}. A relative and an absolute path that are equal on this machine
 * can differ on a host that has the file in another directory, so a path keeps its configured form.
 *
 * @param tlsDirectory {@code tls_directory} as configured, or null
 * @param nodes the nodes with {@code data_directory} as configured, relative or absolute
 */
record PathFormatter(Path file, @Nullable Path tlsDirectory, List<NodeConfig> nodes) {

  String formatTlsDirectory(Path path) {
    return formatPath(path, Stream.ofNullable(tlsDirectory));
  }

  /** An added node takes the form of the last one of its role. */
  String formatDataDirectory(NodeConfig node) {
    Path path = node.dataDirectory();
    Stream<Path> ownPaths =
        nodes.stream().filter(other -> other.id().equals(node.id())).map(NodeConfig::dataDirectory);
    Stream<Path> siblingPaths =
        nodes.reversed().stream()
            .filter(other -> other.role() == node.role())
            .map(other -> other.dataDirectory().resolveSibling(node.id()));
    return formatPath(path, Stream.concat(ownPaths, siblingPaths));
  }

  /** Without a candidate that resolves to {@code path}, only a path below the file is relative. */
  private String formatPath(Path path, Stream<Path> candidates) {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    Path absolutePath = path.toAbsolutePath().normalize();
    String text =
        candidates
            .filter(candidate -> directory.resolve(candidate).normalize().equals(absolutePath))
            .findFirst()
            .orElse(
                absolutePath.startsWith(directory)
                    ? directory.relativize(absolutePath)
                    : absolutePath)
            .toString();
    return text.isEmpty() ? "." : text;
  }
}
