package io.ecstream.cli.index;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An append-only file that several processes use under one lock. Each record is its length (int32),
 * its CRC-32C (int32) and its bytes.
 */
final class SharedLogFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private long endPosition;
  private boolean isDirectorySynced;

  SharedLogFile(Path path) {
    this.path = path;
  }

  /**
   * Returns the records that other processes have appended since the last call. It ignores an
   * incomplete last record, which a crash leaves, and throws at any other invalid one.
   */
  List<byte[]> readNewRecords() throws IOException {
    List<byte[]> records = new ArrayList<>();
    if (!Files.exists(path)) {
      return records;
    }
    ByteBuffer bytes;
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.length() - endPosition));
      file.seek(endPosition);
      file.readFully(bytes.array());
    }
    while (bytes.remaining() > HEADER_BYTES) {
      int length = bytes.getInt();
      int checksum = bytes.getInt();
      if (length <= 0 || length > bytes.remaining()) {
        break;
      }
      byte[] record = new byte[length];
      bytes.get(record);
      if (computeChecksum(record) != checksum) {
        if (bytes.hasRemaining()) {
          throw KeyIndex.createDamageException(path);
        }
        break;
      }
      records.add(record);
      endPosition += HEADER_BYTES + length;
    }
    return records;
  }

  /** Appends and syncs {@code record}. Call {@link #readNewRecords} first, under the same lock. */
  void appendRecord(byte[] record) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(endPosition);
      file.seek(endPosition);
      file.write(
          ByteBuffer.allocate(HEADER_BYTES + record.length)
              .putInt(record.length)
              .putInt(computeChecksum(record))
              .put(record)
              .array());
      file.getFD().sync();
    }
    if (!isDirectorySynced) {
      FileSync.syncPath(path.resolveSibling("."));
      isDirectorySynced = true;
    }
    endPosition += HEADER_BYTES + record.length;
  }

  private static int computeChecksum(byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
