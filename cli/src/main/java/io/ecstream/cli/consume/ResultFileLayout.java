package io.ecstream.cli.consume;

import io.ecstream.cli.csv.ResultFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Where the rows of a file written by {@code consume} are, relative to a subscription's position.
 *
 * @param firstOffset the offset of the first row; the position if there is none
 * @param nextOffset the offset after the last complete row
 * @param committedBytes the length of the header and the rows below the position
 * @param completeBytes the length without a torn tail; 0 if the header is torn
 */
record ResultFileLayout(
    long firstOffset, long nextOffset, long committedBytes, long completeBytes) {

  boolean hasRows() {
    return nextOffset > firstOffset;
  }

  /**
   * Scans the whole file, since only a forward scan can tell a quoted line break from a row's end.
   *
   * @throws IllegalArgumentException if the content is not results with ascending offsets, which
   *     are consecutive from {@code gapEndOffset} on
   */
  static ResultFileLayout scanFile(
      InputStream content, long position, long gapEndOffset, ResultFormat format)
      throws IOException {
    byte[] expectedHeader = format.getHeaderLine().getBytes(StandardCharsets.UTF_8);
    byte[] header = content.readNBytes(expectedHeader.length);
    int mismatch = Arrays.mismatch(header, expectedHeader);
    // A power loss before the header is synced can leave zeros of exactly its length.
    boolean isZeroedHeader =
        Arrays.equals(header, new byte[expectedHeader.length]) && content.read() < 0;
    if (mismatch == header.length || isZeroedHeader) {
      return new ResultFileLayout(position, position, 0, 0);
    }
    if (mismatch == ResultFormat.DEFAULT.getHeaderLine().length() - 1) {
      throw new IllegalArgumentException(
          "its columns differ; pass --served-predictions only if it has the column served_prediction");
    }
    if (mismatch >= 0) {
      throw new IllegalArgumentException("its first line is not the header of a result CSV");
    }
    RowScanner scanner = new RowScanner(position, gapEndOffset, header.length);
    byte[] buffer = new byte[1 << 16];
    int byteCount = content.read(buffer);
    while (byteCount >= 0 && scanner.scanBytes(buffer, byteCount)) {
      byteCount = content.read(buffer);
    }
    return new ResultFileLayout(
        scanner.firstOffset, scanner.nextOffset, scanner.committedBytes, scanner.completeBytes);
  }

  private static final class RowScanner {
    private final long position;
    private final long gapEndOffset;
    private final int headerBytes;
    private long firstOffset;
    private long nextOffset;
    private long committedBytes;
    private long completeBytes;
    private long scannedBytes;
    private long rowOffset;
    private boolean isInOffset = true;
    private boolean isInQuotes;

    RowScanner(long position, long gapEndOffset, int headerBytes) {
      this.gapEndOffset = gapEndOffset;
      this.headerBytes = headerBytes;
      this.committedBytes = headerBytes;
      this.completeBytes = headerBytes;
      this.scannedBytes = headerBytes;
      this.position = position;
      this.firstOffset = position;
      this.nextOffset = position;
    }

    /** Returns false at a zero byte in the unsynced rows, which is a hole left by a power loss. */
    boolean scanBytes(byte[] bytes, int byteCount) {
      for (int index = 0; index < byteCount; index++) {
        byte value = bytes[index];
        if (isInOffset && value >= '0' && value <= '9') {
          rowOffset = 10 * rowOffset + (value - '0');
          continue;
        }
        isInOffset = false;
        if (value == '"') {
          isInQuotes = !isInQuotes;
        } else if (value == '\n' && !isInQuotes) {
          endRow(scannedBytes + index + 1);
        } else if (value == 0 && (hasRows() ? nextOffset : rowOffset) >= position) {
          return false;
        }
      }
      scannedBytes += byteCount;
      return true;
    }

    private boolean hasRows() {
      return completeBytes > headerBytes;
    }

    private void endRow(long endBytes) {
      if (!hasRows()) {
        firstOffset = rowOffset;
      } else if (rowOffset < nextOffset || rowOffset > Math.max(nextOffset, gapEndOffset)) {
        throw new IllegalArgumentException(
            "the row at byte %d does not have offset %d".formatted(completeBytes, nextOffset));
      }
      nextOffset = rowOffset + 1;
      completeBytes = endBytes;
      if (rowOffset < position) {
        committedBytes = endBytes;
      }
      rowOffset = 0;
      isInOffset = true;
    }
  }
}
