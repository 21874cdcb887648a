package io.ecstream.cli.consume;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The reader of a {@link PipeOutput} has closed the pipe. */
final class ClosedPipeException extends IOException {
  private static final long serialVersionUID = 1;

  ClosedPipeException(@Nullable IOException cause) {
    super("the reader closed the output pipe", cause);
  }

  /** Returns the error for the user, who can compare {@code offset} with what the reader stored. */
  IOException describePosition(long offset) {
    return new IOException(
        "%s; the results below offset %d are committed, even if the reader has not stored them, and the next run continues there. For exactly-once output, use --output or --output-directory"
            .formatted(getMessage(), offset),
        getCause());
  }
}
