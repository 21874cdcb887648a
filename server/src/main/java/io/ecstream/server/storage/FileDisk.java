package io.ecstream.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.sun.nio.file.ExtendedOpenOption;
import io.ecstream.files.FileLostException;
import io.ecstream.files.FileSync;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} on a locked directory. It bypasses the page cache (journal/record-log.md). */
public final class FileDisk implements Disk, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
  private static final String LOCK_FILE_NAME = "storage.lock";
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  /**
   * A backlog has more files than a process has descriptors. Files that are in use or have an
   * unsynced write stay open beyond this count.
   */
  static final int MAX_DESCRIPTOR_COUNT = 32;

  private final Path directory;
  private final FileStore fileStore;
  private final OpenFile lockFile;
  private final Set<OpenOption> openOptions;
  private final Map<String, OpenFile> openFiles = new ConcurrentHashMap<>();

  /** The files that may have a descriptor, in the order of its opening. Guarded by itself. */
  private final Queue<OpenFile> filesWithDescriptor = new ArrayDeque<>();

  private final TransferBuffers writeBuffers = TransferBuffers.FOR_WRITES;
  private final TransferBuffers readBuffers = TransferBuffers.FOR_READS;

  /**
   * Creates {@code dataDirectory} if needed, and locks it until {@link #close} or process exit.
   *
   * @throws UncheckedIOException if the directory is inaccessible or in use
   */
  public FileDisk(Path dataDirectory) {
    directory = dataDirectory.toAbsolutePath();
    try {
      createDirectoryDurably(directory);
      fileStore = Files.getFileStore(directory);
      // Before locking, because closing any descriptor of the lock file releases the lock.
      openOptions = chooseOpenOptions(directory, fileStore);
      lockFile = lockDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use data_directory " + directory + ": " + e, e);
    }
  }

  public Path getDirectory() {
    return directory;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void createFile(String fileName) throws IOException {
    Files.createFile(directory.resolve(fileName));
  }

  @Override
  public void deleteFile(String fileName) throws IOException {
    OpenFile file = openFiles.remove(fileName);
    if (file != null) {
      file.close();
    }
    Files.deleteIfExists(directory.resolve(fileName));
  }

  @Override
  public long getFileBytes(String fileName) throws IOException {
    return getFile(fileName).useChannel(FileChannel::size);
  }

  @Override
  public void write(String fileName, long position, List<ByteString> parts) throws IOException {
    OpenFile file = getFile(fileName);
    file.recordWriteStart();
    file.recordWriteEnd(
        file.useChannel(
            channel -> {
              file.verifySize(channel.size());
              return writeParts(channel, position, parts);
            }));
  }

  /** Returns the position after the padded parts. */
  private long writeParts(FileChannel channel, long position, List<ByteString> parts)
      throws IOException {
    ByteBuffer buffer = writeBuffers.acquireBuffer();
    try {
      long nextPosition = position;
      for (ByteString part : parts) {
        for (int start = 0; start < part.size(); ) {
          int end = Math.min(part.size(), start + buffer.remaining());
          part.substring(start, end).copyTo(buffer);
          start = end;
          if (!buffer.hasRemaining()) {
            nextPosition += writeBuffer(channel, nextPosition, buffer);
          }
        }
      }
      buffer.put(ZERO_BLOCK, 0, Disk.roundUpToBlock(buffer.position()) - buffer.position());
      return nextPosition + writeBuffer(channel, nextPosition, buffer);
    } finally {
      writeBuffers.releaseBuffer(buffer);
    }
  }

  @Override
  public ByteString read(String fileName, long position, int byteCount) throws IOException {
    return getFile(fileName)
        .useChannel(channel -> readRange(channel, fileName, position, byteCount));
  }

  private ByteString readRange(FileChannel channel, String fileName, long position, int byteCount)
      throws IOException {
    byte[] bytes = new byte[byteCount];
    ByteBuffer buffer = readBuffers.acquireBuffer();
    try {
      for (int copiedBytes = 0; copiedBytes < byteCount; ) {
        int skippedBytes = (int) ((position + copiedBytes) % BLOCK_BYTES);
        int missingBytes = byteCount - copiedBytes;
        buffer
            .clear()
            .limit(Math.min(buffer.capacity(), Disk.roundUpToBlock(skippedBytes + missingBytes)));
        int readBytes = channel.read(buffer, position + copiedBytes - skippedBytes) - skippedBytes;
        if (readBytes <= 0) {
          throw new EOFException(fileName + " ends before position " + (position + byteCount));
        }
        int usedBytes = Math.min(readBytes, missingBytes);
        buffer.get(skippedBytes, bytes, copiedBytes, usedBytes);
        copiedBytes += usedBytes;
      }
    } finally {
      readBuffers.releaseBuffer(buffer);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  @Override
  public void syncFile(String fileName) throws IOException {
    OpenFile file = getFile(fileName);
    file.syncData();
    file.verifyPath();
  }

  @Override
  public void syncDirectory() throws IOException {
    FileSync.syncPath(directory);
    lockFile.verifyPath();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return fileStore.getTotalSpace();
  }

  /** Closes every file and unlocks the directory. */
  @Override
  public void close() throws IOException {
    try (lockFile) {
      for (OpenFile file : openFiles.values()) {
        file.close();
      }
    }
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /**
   * Throws {@link FileLostException} if any open file was deleted, replaced or truncated.
   *
   * @param deletionHandler if not null, runs instead for a deleted file other than the lock file
   */
  void verifyFiles(@Nullable Runnable deletionHandler) throws IOException {
    lockFile.verifyPath();
    for (Map.Entry<String, OpenFile> entry : openFiles.entrySet()) {
      try {
        entry.getValue().verifyPath();
      } catch (FileLostException e) {
        if (deletionHandler != null && Files.notExists(directory.resolve(entry.getKey()))) {
          deletionHandler.run();
        } else if (openFiles.containsValue(entry.getValue())) {
          // A concurrent deleteFile removes the file from openFiles before it unlinks it.
          throw e;
        }
      }
    }
  }

  private OpenFile getFile(String fileName) throws IOException {
    OpenFile file = openFiles.get(fileName);
    if (file == null) {
      // The first access to a file is its creation or recovery, which no other access overlaps.
      Path path = directory.resolve(fileName);
      // Also with O_DIRECT, which some file systems accept and ignore.
      if (Files.size(path) > 0) {
        PageCache.evictFile(path);
      }
      file = new OpenFile(path, openOptions, this::limitDescriptors);
      openFiles.put(fileName, file);
    }
    return file;
  }

  private void limitDescriptors(OpenFile openedFile) throws IOException {
    synchronized (filesWithDescriptor) {
      filesWithDescriptor.add(openedFile);
      for (int attemptCount = filesWithDescriptor.size();
          attemptCount > 0 && filesWithDescriptor.size() > MAX_DESCRIPTOR_COUNT;
          attemptCount--) {
        OpenFile oldest = filesWithDescriptor.remove();
        if (!oldest.tryCloseChannel()) {
          filesWithDescriptor.add(oldest);
        }
      }
    }
  }

  /** Writes and clears {@code buffer}, and returns the number of bytes written. */
  private static int writeBuffer(FileChannel channel, long position, ByteBuffer buffer)
      throws IOException {
    int byteCount = buffer.flip().remaining();
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
    buffer.clear();
    return byteCount;
  }

  /** Syncs the ancestors too, because whoever created them may not have. */
  private static void createDirectoryDurably(Path directory) throws IOException {
    Files.createDirectories(directory);
    FileStore fileStore = Files.getFileStore(directory);
    for (Path parent = directory.toRealPath().getParent();
        parent != null && Files.isWritable(parent) && Files.getFileStore(parent).equals(fileStore);
        parent = parent.getParent()) {
      FileSync.syncPath(parent);
    }
  }

  /** Adds O_DIRECT where it works; tmpfs before Linux 6.6, for one, refuses it. */
  private static Set<OpenOption> chooseOpenOptions(Path directory, FileStore fileStore)
      throws IOException {
    Path probeFile = directory.resolve(LOCK_FILE_NAME);
    FileChannel.open(probeFile, CREATE, WRITE).close();
    Set<OpenOption> directOptions = Set.of(READ, WRITE, ExtendedOpenOption.DIRECT);
    try {
      FileChannel.open(probeFile, directOptions).close();
      // FileChannel requires direct transfers to be aligned to the file store's block size.
      if (BLOCK_BYTES % fileStore.getBlockSize() == 0) {
        return directOptions;
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.debug("Opening {} with O_DIRECT failed", probeFile, e);
    }
    LOGGER.info("{} does not support O_DIRECT in 4 KiB blocks; using the page cache", directory);
    return Set.of(READ, WRITE);
  }

  private static OpenFile lockDirectory(Path directory) throws IOException {
    OpenFile file = new OpenFile(directory.resolve(LOCK_FILE_NAME), Set.of(WRITE), _ -> {});
    try {
      if (file.useChannel(channel -> channel.tryLock() == null)) {
        throw new OverlappingFileLockException();
      }
      return file;
    } catch (OverlappingFileLockException e) {
      file.close();
      throw new IOException(
          "another node holds " + LOCK_FILE_NAME + "; stop it or configure another directory", e);
    }
  }
}
