package io.ecstream.cli.monitoring;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.util.stream.Stream;

final class Executables {
  private Executables() {}

  /** Returns the program {@code name} from PATH, or skips the test. */
  static File assumeInstalled(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not in PATH; see README.md for its Debian package"));
  }
}
