package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Injects faults into a real {@link Disk}. A fault lasts while a file with its name exists in
 * {@code faultDirectory}, so another process can control it.
 */
public record FaultyDisk(Disk disk, Path faultDirectory) implements Disk {
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  public enum Fault {
    /** A write stores only the first half of its first part, and fails. */
    TORN_WRITE,
    /** A sync of a file fails. */
    FAILED_SYNC,
    /** A sync of a file blocks its thread until the fault ends. */
    HUNG_SYNC;

    public void startIn(Path faultDirectory) throws IOException {
      Files.createFile(Files.createDirectories(faultDirectory).resolve(name()));
    }

    public void endIn(Path faultDirectory) throws IOException {
      Files.delete(faultDirectory.resolve(name()));
    }
  }

  @Override
  public void write(String fileName, long position, List<ByteString> parts) throws IOException {
    if (isActive(Fault.TORN_WRITE)) {
      ByteString firstPart = parts.getFirst();
      disk.write(fileName, position, List.of(firstPart.substring(0, firstPart.size() / 2)));
      throw new IOException("Input/output error");
    }
    disk.write(fileName, position, parts);
  }

  @Override
  public void syncFile(String fileName) throws IOException {
    while (isActive(Fault.HUNG_SYNC)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    if (isActive(Fault.FAILED_SYNC)) {
      throw new IOException("Input/output error");
    }
    disk.syncFile(fileName);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public void createFile(String fileName) throws IOException {
    disk.createFile(fileName);
  }

  @Override
  public void deleteFile(String fileName) throws IOException {
    disk.deleteFile(fileName);
  }

  @Override
  public long getFileBytes(String fileName) throws IOException {
    return disk.getFileBytes(fileName);
  }

  @Override
  public ByteString read(String fileName, long position, int byteCount) throws IOException {
    return disk.read(fileName, position, byteCount);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return disk.getUsableBytes();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return disk.getTotalBytes();
  }

  private boolean isActive(Fault fault) {
    return Files.exists(faultDirectory.resolve(fault.name()));
  }
}
