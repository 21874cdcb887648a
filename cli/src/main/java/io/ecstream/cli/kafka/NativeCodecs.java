package io.ecstream.cli.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * Points zstd and snappy at the libraries that distribution.xml unpacks. They would otherwise
 * extract them to the temporary directory, which may be mounted noexec. lz4 then uses Java code.
 */
final class NativeCodecs {
  private NativeCodecs() {}

  /** Sets the codecs' keys in {@code properties}, the system's, unless the user has set them. */
  static void selectLibraries(Properties properties) throws IOException {
    String libraryDirectory = properties.getProperty("ecstream.library.directory");
    if (libraryDirectory == null || !"Linux".equals(properties.getProperty("os.name"))) {
      return;
    }
    Path codecs = Path.of(libraryDirectory, "codecs").toAbsolutePath();
    String architecture = properties.getProperty("os.arch", "");
    Path zstdDirectory = codecs.resolve("linux", architecture);
    if (!Files.isDirectory(zstdDirectory)) {
      return;
    }
    // The name of the file has the library's version.
    try (Stream<Path> files = Files.list(zstdDirectory)) {
      files.findAny().ifPresent(file -> properties.putIfAbsent("ZstdNativePath", file.toString()));
    }
    Path snappyDirectory =
        codecs.resolve("org/xerial/snappy/native/Linux", architecture.replace("amd64", "x86_64"));
    properties.putIfAbsent("org.xerial.snappy.lib.path", snappyDirectory.toString());
  }
}
