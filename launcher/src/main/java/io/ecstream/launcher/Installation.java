package io.ecstream.launcher;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;

/** The JDK and the jars of this process, with which nodes are run too. */
final class Installation {
  /** Set by {@code bin/ecstream}; absent under an IDE or a test runner. */
  private static final String LIBRARY_DIRECTORY_PROPERTY = "ecstream.library.directory";

  private Installation() {}

  static Path getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java");
  }

  /** Returns the directory that holds the whole class path as jars, if there is one. */
  static Optional<Path> findLibraryDirectory() {
    return Optional.ofNullable(System.getProperty(LIBRARY_DIRECTORY_PROPERTY)).map(Path::of);
  }

  static String getClassPath() {
    return findLibraryDirectory()
        .map(directory -> directory + File.separator + "*")
        .orElseGet(() -> System.getProperty("java.class.path"));
  }
}
