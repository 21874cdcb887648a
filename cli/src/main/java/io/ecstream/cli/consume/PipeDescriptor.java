package io.ecstream.cli.consume;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** A Linux file descriptor of a pipe's write end, for the queries that the JDK lacks. */
final class PipeDescriptor implements Closeable {
  private static final int STDOUT_FILENO = 1;
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xc000;
  private static final int O_WRONLY = 0x1;
  private static final int O_NONBLOCK = 0x800;
  private static final long FIONREAD = 0x541b;

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle IOCTL =
      linkFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle POLL =
      linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle DUP =
      linkFunction("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final int descriptor;

  private PipeDescriptor(int descriptor) throws IOException {
    if (descriptor < 0) {
      throw new IOException("cannot open the output pipe; check that its reader is running");
    }
    this.descriptor = descriptor;
  }

  static boolean isPipe(Path file) throws IOException {
    return readFileType(file) == S_IFIFO;
  }

  /** Some shells and process libraries connect programs with a socket instead of a pipe. */
  static boolean isPipeOrSocket(Path file) throws IOException {
    return isPipe(file) || readFileType(file) == S_IFSOCK;
  }

  static PipeDescriptor openPipe(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return new PipeDescriptor(
          callFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY | O_NONBLOCK));
    }
  }

  /** Unlike opening /dev/stdout, this also works for a pipe that another user created. */
  static PipeDescriptor duplicateStandardOutput() throws IOException {
    return new PipeDescriptor(callFunction(DUP, STDOUT_FILENO));
  }

  int countUnreadBytes() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment byteCount = arena.allocate(JAVA_INT);
      if (callFunction(IOCTL, descriptor, FIONREAD, byteCount) < 0) {
        throw new IOException("ioctl FIONREAD failed on the output pipe; pass --output FILE");
      }
      return byteCount.get(JAVA_INT, 0);
    }
  }

  /**
   * Returns whether the last reader closes the pipe within {@code timeoutMillis}, or has before.
   */
  boolean awaitReaderClose(int timeoutMillis) {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd that requests no event: POLLERR is always reported.
      MemorySegment request = arena.allocateFrom(JAVA_INT, descriptor, 0);
      return callFunction(POLL, request, 1L, timeoutMillis) > 0;
    }
  }

  @Override
  public void close() {
    callFunction(CLOSE, descriptor);
  }

  private static int readFileType(Path file) throws IOException {
    return (int) Files.getAttribute(file, "unix:mode") & S_IFMT;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new AssertionError("a native call with matching argument types cannot throw", e);
    }
  }
}
