package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collections;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Allocates the holes of the files that a node must be able to write on a full disk. */
public final class SparseFiles {
  /** Remains for the first records of the controllers that share the disk. */
  static final long MIN_FREE_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SparseFiles.class);

  private SparseFiles() {}

  /** Only logs a failure, because a node on a full disk must still serve what it retains. */
  public static void allocateHistorySegments(Disk disk) {
    try {
      String prefix = LogLayout.forHistory(disk.getTotalBytes()).name() + "-";
      for (String fileName : disk.listFiles()) {
        if (fileName.startsWith(prefix) && fileName.endsWith(".segment")) {
          rewriteZeroBlocks(disk, fileName);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot allocate the history segments in {}: {}", disk, e.toString());
    }
  }

  /** A sparse copy of the file has holes instead of those blocks, and so no space for them. */
  public static void rewriteZeroBlocks(Disk disk, String fileName) throws IOException {
    ByteString bytes = disk.read(fileName, 0, Math.toIntExact(disk.getFileBytes(fileName)));
    ByteString zeroBlock = ByteString.copyFrom(new byte[Disk.BLOCK_BYTES]);
    for (int position = 0; position < bytes.size(); position += Disk.BLOCK_BYTES) {
      int start = position;
      while (bytes.substring(position).startsWith(zeroBlock)) {
        position += Disk.BLOCK_BYTES;
      }
      if (position > start && disk.getUsableBytes() - (position - start) >= MIN_FREE_BYTES) {
        disk.write(
            fileName, start, Collections.nCopies((position - start) / Disk.BLOCK_BYTES, zeroBlock));
      }
    }
  }
}
