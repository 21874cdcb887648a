package io.ecstream.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The clusters that 0.2.0 and 0.3.0 stored. */
class EarlyStoredDataCompatibilityTest extends StoredClusterCheck {
  static List<Path> listArchives() throws IOException {
    return selectArchives(/* isEarlyRelease= */ true);
  }
}
