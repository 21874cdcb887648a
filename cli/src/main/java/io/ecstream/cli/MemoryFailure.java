package io.ecstream.cli;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reports an {@link OutOfMemoryError} of any thread as one line, with its remedy. */
final class MemoryFailure {
  /** Encoded in advance, because nothing may be allocated when it is needed. */
  private static final byte[] MESSAGE =
      ("ecstream: out of memory, with a heap limit of "
              + (Runtime.getRuntime().maxMemory() >> 20)
              + " MiB; raise it, as with ECSTREAM_JAVA_OPTIONS=-Xmx8g\n")
          .getBytes(StandardCharsets.UTF_8);

  private static final int RESERVE_BYTES = 1 << 20;

  /** Released at the failure, so that the process can exit. Null once that is reported. */
  private static byte @Nullable [] reserve = new byte[RESERVE_BYTES];

  private MemoryFailure() {}

  /** Makes the process exit with 1 if a thread ends with that error. */
  static void installHandler() {
    // The first execution of this code loads classes, which needs heap.
    reportIfOutOfMemory(new Throwable());
    System.err.write(MESSAGE, 0, 0);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (reportIfOutOfMemory(failure)) {
            System.err.close(); // The exit runs shutdown hooks, which may report that error too.
            System.exit(1);
          }
          System.err.print("Exception in thread \"" + thread.getName() + "\" ");
          failure.printStackTrace();
        });
  }

  /** Returns whether that error caused {@code failure}. Only the first one is printed. */
  static synchronized boolean reportIfOutOfMemory(Throwable failure) {
    Throwable cause = failure;
    while (!(cause instanceof OutOfMemoryError)) {
      cause = cause.getCause();
      if (cause == null) {
        return false;
      }
    }
    if (reserve != null) {
      reserve = null;
      System.err.write(MESSAGE, 0, MESSAGE.length);
    }
    return true;
  }
}
