package io.ecstream.launcher;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.files.FileReplacement;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;

/**
 * The request of a resize that has begun and is not complete. Neither the file nor the log shows
 * the steps that it has not reached, such as the removal that follows an addition. A request is
 * saved only after every check that can refuse it.
 */
record PendingResize(ClusterDirectory directory) {
  /** {@code addedIds} are the nodes that the resize adds to the file, which may not run yet. */
  record Steps(ResizeRequest request, List<String> addedIds) {}

  Optional<Steps> findSteps() throws IOException {
    return Files.exists(directory.getResizeFile())
        ? Optional.of(new ObjectMapper().readValue(directory.getResizeFile().toFile(), Steps.class))
        : Optional.empty();
  }

  void saveSteps(Steps steps) throws IOException {
    FileReplacement.replaceText(
        directory.getResizeFile(), new ObjectMapper().writeValueAsString(steps));
  }

  void deleteSteps() throws IOException {
    Files.deleteIfExists(directory.getResizeFile());
  }
}
