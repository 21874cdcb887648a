package io.ecstream.cli.consume;

import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code .NAME.state} beside an output file. It is written before each write to the
 * output, and outlasts the process, so a rotation can be completed at any later time. Big-endian:
 *
 * <pre>
 * int32  format version, 2
 * int64  hash of the cluster id and the subscription's name and creation token
 * int64  hash of the boot id while rows may be unsynced, else 0
 * int64  inode of the output, or -1 once it is deleted
 * int64  committedOffset
 * int64  nextOffset
 * int64  endBytes, the length of the output
 * int64  syncedBytes, the length up to which the row buffer is synced; not in version 1
 * int64  retractedOffset, the end of rows that were removed from the output; not in version 1
 * int64  the overflowPosition of the row buffer; not in version 1
 * int64  the ringOrigin of the row buffer; not in version 1
 * byte[40] historyToken in ASCII, padded with zeros; not in version 1
 * int32  length of the head, 0 if the output has no rows
 * byte[] the head: the first bytes of the output, which identify a copy of it
 * </pre>
 *
 * A {@link RowBuffer} follows.
 */
final class OutputState implements Closeable {
  static final int MAX_HEAD_BYTES = 2048;

  private static final int FORMAT_VERSION = 2;
  private static final int FIELDS_BYTES = RowBuffer.RING_OFFSET;
  private static final int TOKEN_BYTES = 40;
  private static final int LOAD_BUFFER_BYTES = 1 << 20;
  private static final int MAX_LINK_COUNT = 40;
  private static final long DELETED_INODE = -1;

  /** The path of the output, after symbolic links. */
  final Path output;

  final Path path;

  private final FileChannel channel;
  private final long currentBootHash =
      hashText(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));
  private long ownerHash;
  private long bootHash;
  private long inode;
  private long committedOffset;
  private long nextOffset;
  private long endBytes;
  private long syncedBytes;
  private long retractedOffset;
  private RowBuffer rowBuffer;
  private String historyToken;
  private byte[] head = {};

  private OutputState(Path output, Path path, FileChannel channel) throws IOException {
    this.output = output;
    this.path = path;
    this.channel = channel;
    if (channel.tryLock() == null) {
      throw new IOException("another process is writing to %s; stop it first".formatted(output));
    }
    byte[] content = Channels.newInputStream(channel).readNBytes(FIELDS_BYTES);
    ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(content, FIELDS_BYTES));
    int version = fields.getInt();
    // Version 0 is a new file, or one that a power loss has zeroed.
    if (version < 0 || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, which this release cannot read; continue with the release that wrote it"
              .formatted(path, version));
    }
    ownerHash = fields.getLong();
    bootHash = fields.getLong();
    inode = fields.getLong();
    committedOffset = fields.getLong();
    nextOffset = fields.getLong();
    endBytes = fields.getLong();
    syncedBytes = version < 2 ? 0 : fields.getLong();
    retractedOffset = version < 2 ? 0 : fields.getLong();
    rowBuffer =
        version < 2
            ? new RowBuffer(channel, RowBuffer.NO_OVERFLOW, 0)
            : new RowBuffer(channel, fields.getLong(), fields.getLong());
    byte[] token = new byte[version < 2 ? 0 : TOKEN_BYTES];
    fields.get(token);
    historyToken = new String(token, StandardCharsets.US_ASCII).trim();
    head = new byte[Math.clamp(fields.getInt(), 0, MAX_HEAD_BYTES)];
    fields.get(head);
  }

  /** Returns whether {@code file} is, or links to, an output that has a state. */
  static boolean hasStateFile(Path file) throws IOException {
    return Files.exists(getStatePath(resolveLinks(file)));
  }

  private static Path resolveLinks(Path file) throws IOException {
    Path output = file;
    // Unlike toRealPath, this also resolves a link whose target was renamed.
    for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(output); count++) {
      output = output.resolveSibling(Files.readSymbolicLink(output));
    }
    return output;
  }

  private static Path getStatePath(Path output) {
    return output.resolveSibling("." + output.getFileName() + ".state");
  }

  /** Opens or creates the state of the output {@code file}, and locks it. */
  static OutputState open(Path file) throws IOException {
    Path output = resolveLinks(file);
    Path path = getStatePath(output);
    FileChannel channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      FileSync.syncPath(path.resolveSibling("."));
      return new OutputState(output, path, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Ignores the state of another subscription, or one whose rows a restore has all discarded. */
  synchronized void selectOwner(@Nullable String clusterId, Subscription subscription) {
    long hash =
        hashText(
            clusterId + "\n" + subscription.getName() + "\n" + subscription.getCreationToken());
    long position = subscription.getPosition();
    if (hash != ownerHash || hasDiscardedRowsFrom(position)) {
      head = hash == ownerHash && hasRowsBelow(position) ? head : new byte[0];
      ownerHash = hash;
      historyToken = "";
    }
  }

  /**
   * Returns whether a restore of the cluster has moved the subscription back to {@code position}.
   */
  synchronized boolean hasDiscardedRowsFrom(long position) {
    return position < committedOffset;
  }

  /** Returns a subscriber's token that names at least the results in the output. */
  synchronized String getHistoryToken() {
    return historyToken;
  }

  /** The next {@link #recordRows} stores {@code token}. */
  synchronized void setHistoryToken(String token) {
    historyToken = token;
  }

  synchronized boolean hasRows() {
    return head.length > 0;
  }

  synchronized byte[] getHead() {
    return head;
  }

  synchronized ResultFormat getFormat() {
    return new String(head, StandardCharsets.UTF_8).startsWith(ResultFormat.DEFAULT.getHeaderLine())
        ? ResultFormat.DEFAULT
        : ResultFormat.WITH_SERVED_PREDICTION;
  }

  /** Returns whether the offset of the output's first row is below {@code offset}. */
  synchronized boolean hasRowsBelow(long offset) {
    String text = new String(head, StandardCharsets.UTF_8);
    int rowStart = text.indexOf('\n') + 1;
    return hasRows() && Long.parseLong(text, rowStart, text.indexOf(',', rowStart), 10) < offset;
  }

  /** Returns the position of the output's first byte that {@link #openRange} can read. */
  synchronized long getStartBytes() {
    return rowBuffer.getStartBytes(endBytes);
  }

  synchronized long getEndBytes() {
    return endBytes;
  }

  /** Like {@link #getEndBytes}, but excludes the bytes that a power loss may have damaged. */
  synchronized long getValidEndBytes() {
    return isAfterPowerLoss() ? syncedBytes : endBytes;
  }

  synchronized boolean isDeleted() {
    return inode == DELETED_INODE;
  }

  /** Returns whether {@code file} is the output, under whichever name. */
  boolean hasInodeOf(Path file) throws IOException {
    try {
      return hasInode(readInode(file));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  synchronized boolean hasInode(long number) {
    return inode == number;
  }

  /** If so, the row buffer and the offsets may be older than the output. */
  synchronized boolean isAfterPowerLoss() {
    return bootHash != 0 && bootHash != currentBootHash;
  }

  synchronized boolean mayHaveRowsFrom(long offset) {
    return nextOffset > offset || isAfterPowerLoss();
  }

  /** Like {@link #mayHaveRowsFrom}, but includes the rows that were retracted. */
  synchronized boolean mayCopyHaveRowsFrom(long offset) {
    return retractedOffset > offset || mayHaveRowsFrom(offset);
  }

  /** Returns the kept bytes of the output between two positions. */
  synchronized InputStream openRange(long rangeStart, long rangeEnd) {
    return rowBuffer.openRange(rangeStart, rangeEnd);
  }

  /**
   * Records the output that {@code source} reads. Returns false if it was truncated meanwhile.
   *
   * @param hasCopy whether a copy exists, whose missing rows must stay in the row buffer
   */
  synchronized boolean tryLoadOutput(
      OpenFile source, ResultFileLayout layout, long position, boolean hasCopy) throws IOException {
    long length = layout.completeBytes();
    boolean keepsOverflow = hasCopy && rowBuffer.overflowPosition() <= length;
    RowBuffer buffer =
        keepsOverflow ? rowBuffer : rowBuffer.withOverflowPosition(RowBuffer.NO_OVERFLOW);
    ByteBuffer newHead = ByteBuffer.allocate((int) Math.min(length, MAX_HEAD_BYTES));
    if (!tryFill(newHead, source.channel(), 0)) {
      return false;
    }
    for (long start = buffer.getStartBytes(length); start < length; start += LOAD_BUFFER_BYTES) {
      ByteBuffer part = ByteBuffer.allocate((int) Math.min(length - start, LOAD_BUFFER_BYTES));
      if (!tryFill(part, source.channel(), start)) {
        return false;
      }
      buffer.writeBytes(part.flip(), start);
    }
    channel.force(false);
    rowBuffer = buffer;
    head = layout.hasRows() ? newHead.array() : new byte[0];
    bootHash = currentBootHash;
    inode = source.inode();
    committedOffset = position;
    nextOffset = layout.nextOffset();
    retractedOffset = 0;
    endBytes = length;
    syncedBytes = length;
    syncFields();
    if (!keepsOverflow) {
      buffer.truncateOverflow();
    }
    return true;
  }

  /** Keeps the rows of the row buffer and all later ones, until the output is rotated. */
  synchronized void retainRows() throws IOException {
    if (rowBuffer.overflowPosition() == RowBuffer.NO_OVERFLOW) {
      rowBuffer = rowBuffer.withOverflowPosition(endBytes);
      syncFields();
    }
  }

  /** Records {@code rows}, which follow {@code headerLine} and end before {@code endOffset}. */
  synchronized void recordRows(String headerLine, ByteBuffer rows, long endOffset)
      throws IOException {
    boolean isFirstWrite = !hasRows();
    if (isFirstWrite) {
      ByteBuffer start = ByteBuffer.allocate(MAX_HEAD_BYTES);
      start.put(headerLine.getBytes(StandardCharsets.UTF_8));
      start.put(rows.slice(rows.position(), Math.min(rows.remaining(), start.remaining())));
      head = Arrays.copyOf(start.array(), start.position());
    }
    rowBuffer.writeBytes(rows.duplicate(), endBytes);
    endBytes += rows.remaining();
    nextOffset = endOffset;
    writeFields();
    if (isFirstWrite) {
      channel.force(false);
    }
  }

  /**
   * Records that the output was cut back to {@code length} bytes, which end before {@code offset}.
   */
  synchronized void recordRetraction(long length, long offset) throws IOException {
    retractedOffset = nextOffset;
    nextOffset = offset;
    endBytes = length;
    syncedBytes = Math.min(syncedBytes, length);
    syncFields();
  }

  /**
   * Records that the output now has {@code length} bytes and starts with {@code newHead}, and that
   * its rows are {@code removedBytes} before their recorded positions.
   */
  synchronized void recordRestoration(byte[] newHead, long removedBytes, long length)
      throws IOException {
    channel.force(false);
    rowBuffer = rowBuffer.shiftPositions(removedBytes);
    head = newHead;
    endBytes = length;
    syncedBytes = length;
    syncFields();
  }

  /** Makes the recorded rows survive a power loss. Does not block {@link #recordRows}. */
  void syncRows() throws IOException {
    long length = getEndBytes();
    channel.force(false);
    synchronized (this) {
      syncedBytes = Math.min(length, endBytes);
      writeFields();
    }
    channel.force(false);
  }

  synchronized void recordCommit(long offset) throws IOException {
    committedOffset = offset;
    writeFields();
  }

  /** Records the file that has replaced a deleted output. */
  synchronized void recordInode(long number) throws IOException {
    inode = number;
    syncFields();
  }

  /** Records that no further rows are written to the output. */
  synchronized void recordEnd(boolean isDeleted) throws IOException {
    channel.force(false);
    bootHash = 0;
    inode = isDeleted ? DELETED_INODE : inode;
    syncFields();
  }

  /** Call this once every row is committed, and is in a file that a rotation keeps. */
  synchronized void clearRows() throws IOException {
    head = new byte[0];
    syncFields();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeFields() throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(FIELDS_BYTES).putInt(FORMAT_VERSION);
    fields.putLong(ownerHash).putLong(bootHash).putLong(inode);
    fields.putLong(committedOffset).putLong(nextOffset).putLong(endBytes);
    fields.putLong(syncedBytes).putLong(retractedOffset);
    fields.putLong(rowBuffer.overflowPosition()).putLong(rowBuffer.ringOrigin());
    fields.put(Arrays.copyOf(historyToken.getBytes(StandardCharsets.US_ASCII), TOKEN_BYTES));
    fields.putInt(head.length).put(head).flip();
    while (fields.hasRemaining()) {
      channel.write(fields, fields.position());
    }
  }

  private void syncFields() throws IOException {
    writeFields();
    channel.force(false);
  }

  private static boolean tryFill(ByteBuffer bytes, FileChannel source, long startBytes)
      throws IOException {
    while (bytes.hasRemaining()) {
      if (source.read(bytes, startBytes + bytes.position()) < 0) {
        return false;
      }
    }
    return true;
  }

  static long readInode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  private static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }
}
