package io.ecstream.bench.chaos;

import java.io.IOException;
import java.nio.file.Path;

/** Compiles the classes of {@link NextRelease} into the directory of the first argument. */
final class NextReleaseCompiler {
  public static void main(String[] arguments) throws IOException {
    NextRelease.compileBuild(Path.of(arguments[0]));
  }
}
