package io.ecstream.cli.index;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * An append-only file that several processes use under one lock. Each record is its length (int32),
 * its CRC-32C (int32) and its bytes.
 *
 * <p>The last record may be only in the page cache, if its writer was killed or its sync failed.
 * After a failed write-back, a further sync succeeds without writing it. So a reader writes that
 * record again before it uses it, which also makes every earlier record durable.
 */
final class SharedLogFile {
  /** A test replaces this to simulate a failed write-back. */
  interface FileSyncer {
    /** Makes {@code file} durable, of which {@code byteCount} bytes at {@code position} are new. */
    void syncFile(RandomAccessFile file, long position, int byteCount) throws IOException;
  }

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final FileSyncer syncer;
  private long endPosition;
  private boolean isDirectorySynced;

  SharedLogFile(Path path) {
    this(path, (file, _, _) -> file.getFD().sync());
  }

  SharedLogFile(Path path, FileSyncer syncer) {
    this.path = path;
    this.syncer = syncer;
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
    int offset = 0;
    while (isValidRecord(bytes, offset)) {
      int endOffset = offset + HEADER_BYTES + bytes.getInt(offset);
      records.add(Arrays.copyOfRange(bytes.array(), offset + HEADER_BYTES, endOffset));
      offset = endOffset;
    }
    requireTornTail(bytes, offset);
    if (!records.isEmpty()) {
      long validBytes = endPosition + offset;
      byte[] last = records.getLast();
      writeLastRecord(validBytes - HEADER_BYTES - last.length, last, validBytes);
    }
    return records;
  }

  /** Appends and syncs {@code record}. Call {@link #readNewRecords} first, under the same lock. */
  void appendRecord(byte[] record) throws IOException {
    writeLastRecord(endPosition, record, endPosition);
  }

  /** First truncates the file to {@code retainedBytes}, which removes an incomplete record. */
  private void writeLastRecord(long position, byte[] record, long retainedBytes)
      throws IOException {
    int byteCount = HEADER_BYTES + record.length;
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(retainedBytes);
      file.seek(position);
      file.write(
          ByteBuffer.allocate(byteCount)
              .putInt(record.length)
              .putInt(computeChecksum(ByteBuffer.wrap(record)))
              .put(record)
              .array());
      syncer.syncFile(file, position, byteCount);
    } catch (IOException e) {
      throw new IOException("cannot write " + path + ": " + e.getMessage(), e);
    }
    if (!isDirectorySynced) {
      FileSync.syncPath(path.resolveSibling("."));
      isDirectorySynced = true;
    }
    endPosition = position + byteCount;
  }

  /**
   * Throws unless the invalid {@code bytes} from {@code offset} on can be one incomplete record.
   */
  private void requireTornTail(ByteBuffer bytes, int offset) throws IOException {
    int length = bytes.limit() - offset > HEADER_BYTES ? bytes.getInt(offset) : 0;
    if ((length > 0 && length < bytes.limit() - offset - HEADER_BYTES)
        || IntStream.range(offset + 1, bytes.limit())
            .anyMatch(later -> isValidRecord(bytes, later))) {
      throw KeyIndex.createDamageException(path);
    }
  }

  private static boolean isValidRecord(ByteBuffer bytes, int offset) {
    int maxLength = bytes.limit() - offset - HEADER_BYTES;
    int length = maxLength > 0 ? bytes.getInt(offset) : 0;
    return length > 0
        && length <= maxLength
        && computeChecksum(bytes.slice(offset + HEADER_BYTES, length))
            == bytes.getInt(offset + Integer.BYTES);
  }

  private static int computeChecksum(ByteBuffer record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
