package io.ecstream.launcher.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Mutual exclusion between processes and between the threads of this one. Not reentrant. */
public final class ExclusiveFileLock implements AutoCloseable {
  /** A POSIX file lock belongs to the whole process, so its threads queue here first. */
  private static final Map<Path, Semaphore> SEMAPHORES = new ConcurrentHashMap<>();

  private final Semaphore semaphore;
  private final FileChannel channel;

  private ExclusiveFileLock(Semaphore semaphore, FileChannel channel) {
    this.semaphore = semaphore;
    this.channel = channel;
  }

  /** Blocks until it holds the lock on {@code file}, which it creates with its directory. */
  public static ExclusiveFileLock acquire(Path file) throws IOException {
    Path realFile =
        Files.createDirectories(file.toAbsolutePath().getParent())
            .toRealPath()
            .resolve(file.getFileName());
    Semaphore semaphore = SEMAPHORES.computeIfAbsent(realFile, _ -> new Semaphore(1));
    semaphore.acquireUninterruptibly();
    FileChannel channel = null;
    try {
      channel = FileChannel.open(realFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      channel.lock();
      return new ExclusiveFileLock(semaphore, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      semaphore.release();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      semaphore.release();
    }
  }
}
