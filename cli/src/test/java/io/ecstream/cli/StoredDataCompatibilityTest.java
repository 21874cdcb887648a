package io.ecstream.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The clusters that 0.4.0 and later releases stored. */
class StoredDataCompatibilityTest extends StoredClusterCheck {
  static List<Path> listArchives() throws IOException {
    return selectArchives(/* isEarlyRelease= */ false);
  }
}
