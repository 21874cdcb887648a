package io.ecstream.launcher.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The POSIX calls for which the JDK has no API. */
public final class SystemCalls {
  private static final int ESRCH = 3;
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  private static final MethodHandle KILL =
      linkFunction("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle EXECV =
      linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  private static final MethodHandle SET_AFFINITY =
      linkFunction(
          "sched_setaffinity", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));

  private SystemCalls() {}

  /** Sends {@code signal} to one process. Does nothing if the process has exited. */
  static void sendSignal(long pid, Signal signal) throws IOException {
    if (pid <= 0) {
      throw new IllegalArgumentException("pid must be positive, found " + pid);
    }
    int errno = callFunction(KILL, Math.toIntExact(pid), signal.number);
    if (errno != 0 && errno != ESRCH) {
      throw new IOException(
          "cannot send SIG%s to process %d (errno %d); run as the user who started it"
              .formatted(signal, pid, errno));
    }
  }

  /** Confines one thread to one core. Does nothing if the thread has exited. */
  static void pinThread(int threadId, int coreIndex) throws IOException {
    BitSet cores = new BitSet();
    cores.set(coreIndex);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      int errno = callFunction(SET_AFFINITY, threadId, mask.byteSize(), mask);
      if (errno != 0 && errno != ESRCH) {
        throw new IOException(
            "cannot pin thread %d to core %d (errno %d); allow the system call sched_setaffinity"
                .formatted(threadId, coreIndex, errno));
      }
    }
  }

  /** Replaces this process with {@code command}, keeping the pid. Never returns normally. */
  public static void replaceProcess(List<String> command) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // Allocation zeroes the terminating element.
      MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
      for (int index = 0; index < command.size(); index++) {
        arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
      }
      int errno = callFunction(EXECV, arena.allocateFrom(command.getFirst()), arguments);
      throw new IOException("cannot execute " + command.getFirst() + " (errno " + errno + ")");
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        descriptor,
        Linker.Option.captureCallState("errno"));
  }

  /** Returns 0 if {@code function} succeeds, else its errno. */
  private static int callFunction(MethodHandle function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
      List<Object> allArguments = new ArrayList<>(List.of(arguments));
      allArguments.addFirst(callState);
      int result = (int) function.invokeWithArguments(allArguments);
      return result == 0 ? 0 : callState.get(JAVA_INT, ERRNO_OFFSET);
    } catch (Throwable e) {
      throw new LinkageError("native call failed: " + function, e);
    }
  }
}
