package io.ecstream.server.node;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;

/** Discards what a {@link WarmUpCluster} writes. Its nodes serve everything from their caches. */
final class WarmUpDisk implements Disk {
  private static final long CAPACITY_BYTES = 1L << 40;

  @Override
  public List<String> listFiles() {
    return List.of();
  }

  @Override
  public void createFile(String fileName) {}

  @Override
  public void deleteFile(String fileName) {}

  @Override
  public long getFileBytes(String fileName) {
    return 0;
  }

  @Override
  public void write(String fileName, long position, List<ByteString> parts) {}

  @Override
  public ByteString read(String fileName, long position, int byteCount) throws IOException {
    throw new EOFException("the warm-up does not store " + fileName);
  }

  @Override
  public void syncFile(String fileName) {}

  @Override
  public void syncDirectory() {}

  @Override
  public long getUsableBytes() {
    return CAPACITY_BYTES;
  }

  @Override
  public long getTotalBytes() {
    return CAPACITY_BYTES;
  }
}
