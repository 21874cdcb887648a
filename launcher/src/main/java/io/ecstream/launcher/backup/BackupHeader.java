package io.ecstream.launcher.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * The start of a backup file. Integers are big-endian.
 *
 * <pre>
 *   0  magic           8   "ECBACKUP"
 *   8  format version  4
 *  12  body length     8
 *  20  CRC-32C         4   of the body
 *  24  body: a BackupManifest, one whole BackupTable for each of its table_ids, and any number of
 *      BackupResults, each after its varint length
 * </pre>
 */
record BackupHeader(long bodyBytes, int bodyChecksum) {
  static final int HEADER_BYTES = 24;

  private static final long MAGIC = 0x4543_4241_434b_5550L;
  private static final int FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;
  private static final int CHECKSUM_OFFSET = 20;

  /** {@code bytes} are the first {@link #HEADER_BYTES} of a file, or all of a shorter one. */
  static boolean hasMagic(byte[] bytes) {
    return bytes.length >= VERSION_OFFSET && ByteBuffer.wrap(bytes).getLong() == MAGIC;
  }

  /** Takes the same bytes as {@link #hasMagic}, and names {@code file} in its errors. */
  static BackupHeader parseHeader(byte[] bytes, Path file) throws IOException {
    if (!hasMagic(bytes)) {
      throw new IOException(
          file + " is not a complete backup from 'ecstream cluster backup': it lacks the header");
    }
    if (bytes.length < HEADER_BYTES) {
      throw new IOException(
          "the backup %s is truncated: it has %d bytes".formatted(file, bytes.length));
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (buffer.getInt(VERSION_OFFSET) != FORMAT_VERSION) {
      throw new IOException(
          "the backup %s has format version %d, but this release reads version %d; restore it with the release that wrote it"
              .formatted(file, buffer.getInt(VERSION_OFFSET), FORMAT_VERSION));
    }
    return new BackupHeader(buffer.getLong(LENGTH_OFFSET), buffer.getInt(CHECKSUM_OFFSET));
  }

  ByteBuffer toBytes() {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putLong(MAGIC)
        .putInt(FORMAT_VERSION)
        .putLong(bodyBytes)
        .putInt(bodyChecksum)
        .flip();
  }
}
