package io.ecstream.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDirFactory;
import org.opentest4j.TestAbortedException;

/**
 * Prints the logs of a test's nodes, brokers and commands when the test or its set-up fails, before
 * they are stopped and deleted. JUnit applies it to every test, and creates each {@code @TempDir}
 * through it.
 */
public final class ProcessLogPrinter
    implements TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler,
        TempDirFactory {
  private static final Set<Path> DIRECTORIES = ConcurrentHashMap.newKeySet();

  /** Adds a directory that is not below a {@code @TempDir}, for as long as it exists. */
  public static void addDirectory(Path directory) {
    DIRECTORIES.removeIf(Files::notExists);
    DIRECTORIES.add(directory);
  }

  /** For a failure that JUnit passes to no handler, such as that of another extension. */
  public static void printLogs(ExtensionContext context) throws IOException {
    for (Path directory : DIRECTORIES) {
      for (String log : ProcessLogs.describeLogs(directory)) {
        System.err.printf("%s failed; %s%n", context.getDisplayName(), log);
      }
    }
  }

  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    Path directory = Files.createTempDirectory("junit-");
    addDirectory(directory);
    return directory;
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw reportFailure(context, failure);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw reportFailure(context, failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw reportFailure(context, failure);
  }

  private static Throwable reportFailure(ExtensionContext context, Throwable failure) {
    if (!(failure instanceof TestAbortedException)) {
      try {
        printLogs(context);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }
}
