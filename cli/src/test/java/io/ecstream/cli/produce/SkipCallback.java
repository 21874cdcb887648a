package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.startCommand;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Runs after produce has opened its input, and before it skips the committed events. */
interface SkipCallback {
  void changeInput() throws IOException;

  /** Returns the exit code. */
  static int runProduce(String configOption, Path input, SkipCallback callback) throws Exception {
    StringWriter errors =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            try {
              if (text.substring(offset, offset + length).contains("skipping")) {
                callback.changeInput();
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    return startCommand(errors, "produce", configOption, input.toString()).get();
  }
}
