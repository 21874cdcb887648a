package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FailureReporterTest {
  @Test
  void appendsARootCauseThatTheMessageOmits() {
    Exception cause = new ExecutionException(new AccessDeniedException("a.csv"));
    assertThat(reportFailure(new IOException("the call failed", cause)))
        .isEqualTo("ecstream: the call failed (cause: a.csv: permission denied)\n");
  }

  @Test
  void doesNotRepeatACauseThatTheMessageIncludes() {
    assertThat(
            reportFailure(new IOException("cannot write: disk full", new IOException("disk full"))))
        .isEqualTo("ecstream: cannot write: disk full\n");
  }

  private static String reportFailure(Exception failure) {
    StringWriter errors = new StringWriter();
    CommandLine command =
        new CommandLine(CommandLine.Model.CommandSpec.create())
            .setErr(new PrintWriter(errors, true));
    new FailureReporter(() -> false)
        .handleExecutionException(failure, command, command.parseArgs());
    return errors.toString();
  }
}
