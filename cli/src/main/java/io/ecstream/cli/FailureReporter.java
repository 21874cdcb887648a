package io.ecstream.cli;

import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Prints a failure to standard error as one line, with its root cause. Only an exception that
 * indicates a defect, or {@code --stack-trace}, adds the stack trace. The exit code is 2 for a
 * usage error, else 1.
 */
final class FailureReporter implements IExecutionExceptionHandler, IParameterExceptionHandler {
  private final BooleanSupplier isStackTraceRequested;

  FailureReporter(BooleanSupplier isStackTraceRequested) {
    this.isStackTraceRequested = isStackTraceRequested;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println("ecstream: " + exception.getMessage());
    if (!command.getSubcommands().isEmpty()) {
      command.usage(errors);
    } else if (!UnmatchedArgumentException.printSuggestions(exception, errors)) {
      errors.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    }
    return CommandLine.ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    if (MemoryFailure.reportIfOutOfMemory(exception)) {
      return CommandLine.ExitCode.SOFTWARE;
    }
    Throwable failure = unwrapFailure(exception);
    command.getErr().println("ecstream: " + describeFailure(failure) + describeRootCause(failure));
    if (isStackTraceRequested.getAsBoolean() || isDefect(failure)) {
      exception.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Removes the wrappers that have no message of their own. */
  private static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof ExecutionException
            || failure instanceof CompletionException
            || failure instanceof UncheckedIOException;
    return isWrapper && cause != null && cause.toString().equals(failure.getMessage())
        ? unwrapFailure(cause)
        : failure;
  }

  /** Returns the root cause as a suffix, or "" if the message of {@code failure} includes it. */
  private static String describeRootCause(Throwable failure) {
    if (failure.getCause() == null) {
      return "";
    }
    Throwable cause = Throwables.getRootCause(failure);
    // The message of a rejected value already names the value and what was expected.
    if (cause instanceof NumberFormatException) {
      return "";
    }
    String description = describeFailure(cause).lines().findFirst().orElse("");
    return describeFailure(failure).contains(description) ? "" : " (cause: " + description + ")";
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": already exists";
      default ->
          failure.getMessage() == null || isDefect(failure)
              ? failure.toString()
              : failure.getMessage();
    };
  }

  private static boolean isDefect(Throwable failure) {
    return failure instanceof Error
        || failure instanceof NullPointerException
        || failure instanceof IndexOutOfBoundsException
        || failure instanceof ClassCastException
        || failure instanceof ArithmeticException
        || failure instanceof UnsupportedOperationException;
  }
}
