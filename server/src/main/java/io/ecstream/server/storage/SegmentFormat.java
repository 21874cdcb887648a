package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.runtime.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The bytes of a segment file; see docs/internals/formats.md. Integers are little-endian.
 *
 * <pre>
 * segment header, at positions 0 and 2048    record, at a multiple of 8 from position 4096
 *    0  magic           8                       0  generation      8
 *    8  format version  4                       8  key length      4
 *   12  generation      8                      12  value length    4
 *   20  CRC-32C         4                      16  CRC-32C         4
 *                                              20  key, value, zero padding
 * </pre>
 *
 * <p>The generation is random and changes whenever the segment is reused. It is the marker by which
 * a scan finds the next record after damage, and no client knows it, so neither an old record nor
 * the content of a value passes as a record. A record's checksum also covers its position.
 */
final class SegmentFormat {
  static final int FORMAT_VERSION = 1;
  static final int FIRST_RECORD_POSITION = Disk.BLOCK_BYTES;

  private static final long MAGIC = 0x544e_4d47_4553_4345L; // "ECSEGMNT"
  private static final int HEADER_SPACING_BYTES = FIRST_RECORD_POSITION / 2;
  private static final int HEADER_VERSION_OFFSET = 8;
  private static final int HEADER_GENERATION_OFFSET = 12;
  private static final int HEADER_CHECKSUM_OFFSET = 20;

  private static final int RECORD_ALIGNMENT = 8;
  private static final int RECORD_KEY_LENGTH_OFFSET = 8;
  private static final int RECORD_VALUE_LENGTH_OFFSET = 12;
  private static final int RECORD_CHECKSUM_OFFSET = 16;
  private static final int RECORD_KEY_OFFSET = 20;
  private static final ByteString PADDING = ByteString.copyFrom(new byte[RECORD_ALIGNMENT]);

  /** A record and its location in a segment. */
  record Frame(long generation, int position, ByteString key, ByteString value) {}

  private SegmentFormat() {}

  /** Returns the space that a record occupies. */
  static int computeRecordBytes(int keyBytes, int valueBytes) {
    return Math.ceilDiv(RECORD_KEY_OFFSET + keyBytes + valueBytes, RECORD_ALIGNMENT)
        * RECORD_ALIGNMENT;
  }

  /** Returns the first block of a segment. */
  static ByteString encodeHeaderBlock(long generation) {
    ByteBuffer header = LittleEndian.allocateBytes(HEADER_SPACING_BYTES);
    header.putLong(MAGIC).putInt(FORMAT_VERSION).putLong(generation);
    header.putInt(
        Checksums.computeCrc32c(ByteString.copyFrom(header.slice(0, HEADER_CHECKSUM_OFFSET))));
    ByteString copy = UnsafeByteOperations.unsafeWrap(header.rewind());
    return copy.concat(copy);
  }

  /**
   * Returns {@code content} with the header of its first record's generation, if that is intact.
   */
  static ByteString rebuildHeaderBlock(ByteString content) {
    if (content.size() < FIRST_RECORD_POSITION + RECORD_KEY_OFFSET) {
      return content;
    }
    ByteString records = content.substring(FIRST_RECORD_POSITION);
    return decodeRecord(records, viewBytes(records).getLong(0), FIRST_RECORD_POSITION)
        .map(frame -> encodeHeaderBlock(frame.generation()).concat(records))
        .orElse(content);
  }

  /** Returns the consecutive parts of a record. */
  static List<ByteString> encodeRecord(Frame frame) {
    int keyBytes = frame.key().size();
    int valueBytes = frame.value().size();
    ByteBuffer header = LittleEndian.allocateBytes(RECORD_KEY_OFFSET);
    header.putLong(frame.generation()).putInt(keyBytes).putInt(valueBytes);
    header.putInt(computeRecordChecksum(frame));
    int paddingBytes =
        computeRecordBytes(keyBytes, valueBytes) - RECORD_KEY_OFFSET - keyBytes - valueBytes;
    return List.of(
        UnsafeByteOperations.unsafeWrap(header.rewind()),
        frame.key(),
        frame.value(),
        PADDING.substring(0, paddingBytes));
  }

  /**
   * Decodes the record at the start of {@code bytes}, which were read from {@code position}.
   *
   * @return empty unless it is an intact record of {@code generation}
   */
  static Optional<Frame> decodeRecord(ByteString bytes, long generation, int position) {
    if (bytes.size() < RECORD_KEY_OFFSET) {
      return Optional.empty();
    }
    ByteBuffer header = viewBytes(bytes.substring(0, RECORD_KEY_OFFSET));
    long keyEnd =
        RECORD_KEY_OFFSET + Integer.toUnsignedLong(header.getInt(RECORD_KEY_LENGTH_OFFSET));
    long valueEnd = keyEnd + Integer.toUnsignedLong(header.getInt(RECORD_VALUE_LENGTH_OFFSET));
    if (header.getLong(0) != generation || valueEnd > bytes.size()) {
      return Optional.empty();
    }
    ByteString key = bytes.substring(RECORD_KEY_OFFSET, (int) keyEnd);
    return Optional.of(
            new Frame(generation, position, key, bytes.substring((int) keyEnd, (int) valueEnd)))
        .filter(frame -> computeRecordChecksum(frame) == header.getInt(RECORD_CHECKSUM_OFFSET));
  }

  /**
   * Returns the intact records of a whole segment file.
   *
   * @throws IOException if the segment has another format version
   */
  static List<Frame> scanSegment(String fileName, ByteString content) throws IOException {
    List<Frame> frames = new ArrayList<>();
    ByteBuffer buffer = viewBytes(content);
    for (long generation : decodeGenerations(fileName, content)) {
      int position = FIRST_RECORD_POSITION;
      while (position + RECORD_KEY_OFFSET <= content.size()) {
        Optional<Frame> frame =
            buffer.getLong(position) == generation
                ? decodeRecord(content.substring(position), generation, position)
                : Optional.empty();
        if (frame.isPresent()) {
          frames.add(frame.get());
          position += computeRecordBytes(frame.get().key().size(), frame.get().value().size());
        } else {
          position += RECORD_ALIGNMENT;
        }
      }
    }
    return frames;
  }

  /** Returns whether a record of {@code generation}, intact or not, starts at {@code position}. */
  static boolean hasMarker(ByteString content, int position, long generation) {
    return position + RECORD_KEY_OFFSET <= content.size()
        && viewBytes(content).getLong(position) == generation;
  }

  /** Returns the generations of the intact headers, which differ only after a torn write. */
  static List<Long> decodeGenerations(String fileName, ByteString content) throws IOException {
    List<Long> generations = new ArrayList<>();
    int headerEnd = Math.min(content.size(), FIRST_RECORD_POSITION);
    for (int start = 0; start + HEADER_SPACING_BYTES <= headerEnd; start += HEADER_SPACING_BYTES) {
      ByteString bytes = content.substring(start, start + HEADER_SPACING_BYTES);
      ByteBuffer header = viewBytes(bytes);
      int checksum = Checksums.computeCrc32c(bytes.substring(0, HEADER_CHECKSUM_OFFSET));
      if (header.getLong(0) != MAGIC || header.getInt(HEADER_CHECKSUM_OFFSET) != checksum) {
        continue;
      }
      int version = header.getInt(HEADER_VERSION_OFFSET);
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "%s has segment format version %d, but this release reads only version %d; run the release that wrote it"
                .formatted(fileName, version, FORMAT_VERSION));
      }
      generations.add(header.getLong(HEADER_GENERATION_OFFSET));
    }
    return generations.stream().distinct().toList();
  }

  private static int computeRecordChecksum(Frame frame) {
    ByteBuffer fields = LittleEndian.allocateBytes(Long.BYTES + 3 * Integer.BYTES);
    fields.putLong(frame.generation()).putInt(frame.position());
    fields.putInt(frame.key().size()).putInt(frame.value().size());
    return Checksums.computeCrc32c(
        UnsafeByteOperations.unsafeWrap(fields.rewind()), frame.key(), frame.value());
  }

  private static ByteBuffer viewBytes(ByteString bytes) {
    return LittleEndian.viewBytes(bytes.asReadOnlyByteBuffer());
  }
}
