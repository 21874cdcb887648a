package io.ecstream.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/**
 * After a failed write-back, Linux marks the pages clean and keeps serving them, and a later sync
 * succeeds without writing them. Only a read from the device shows what is durable.
 */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private PageCache() {}

  /** Syncs {@code file}, and evicts its pages. Releases this process's POSIX locks on it. */
  static void evictFile(Path file) throws IOException {
    FileSync.syncPath(file);
    int errorNumber;
    try (Arena arena = Arena.ofConfined()) {
      Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding"));
      byte[] pathBytes = (file + "\0").getBytes(charset);
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(JAVA_BYTE, pathBytes), O_RDONLY);
      errorNumber = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
      var _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new AssertionError("a native call with matching argument types cannot throw", e);
    }
    if (errorNumber != 0) {
      throw new IOException(
          "posix_fadvise of %s failed with errno %d".formatted(file, errorNumber));
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    return Linker.nativeLinker()
        .downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow(name), signature, options);
  }
}
