package io.ecstream.cli.consume;

import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileSync;
import io.ecstream.files.FileWrites;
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

/**
 * The state file of an output. It is written before each write to the output, so the next run can
 * tell whether another program has moved or shortened the output, and can save its recent rows. Its
 * lock admits one writer. Big-endian:
 *
 * <pre>
 * int32  format version, 2
 * int64  hash of the {@link OutputOwner}
 * int64  hash of the boot id while the output is open, else 0
 * int64  inode of the output, or -1 if release 0.4.0 has found it deleted
 * int64  committedOffset
 * int64  nextOffset
 * int64  endBytes, the length of the output
 * int64  syncedBytes, the length up to which the row buffer is synced; not in version 1
 * int64  0, or the end of rows that release 0.4.0 removed from a renamed output; not in version 1
 * int64  the overflowPosition of the row buffer; not in version 1
 * int64  the ringOrigin of the row buffer; not in version 1
 * byte[40] historyToken in ASCII, padded with zeros; not in version 1
 * int32  length of the head, 0 if the output has no rows
 * byte[] the head: the first bytes of the output, with its header and its first offset
 * </pre>
 *
 * An {@link OutputHistory} follows at byte 2304, which earlier releases leave alone, and a {@link
 * RowBuffer} after that.
 */
final class OutputState implements Closeable {
  private static final int FORMAT_VERSION = 2;
  private static final int FIELDS_BYTES = RowBuffer.RING_OFFSET;
  private static final int TOKEN_BYTES = 40;
  private static final int MAX_HEAD_BYTES = 2048;
  private static final int HISTORY_OFFSET = 2304;
  private static final long DELETED_INODE = -1;

  final OutputPaths paths;

  private final FileChannel channel;
  private final FileIdentity identity;
  private final long currentBootHash =
      Hashing.farmHashFingerprint64()
          .hashBytes(Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id")))
          .asLong();
  private final long ownerHash;
  private final long storedOwnerHash;
  private final OutputHistory history;
  private long bootHash;
  private long inode;
  private long committedOffset;
  private long nextOffset;
  private long endBytes;
  private long syncedBytes;
  private RowBuffer rowBuffer;
  private byte[] head;

  /** Whether this run has written the row buffer, and no sync of it has failed. */
  private boolean isRowBufferIntact;

  private OutputState(OutputPaths paths, OutputOwner owner, FileChannel channel)
      throws IOException {
    this.paths = paths;
    this.channel = channel;
    identity = new FileIdentity(paths.stateFile());
    byte[] content = Channels.newInputStream(channel).readNBytes(FIELDS_BYTES);
    ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(content, FIELDS_BYTES));
    int version = fields.getInt();
    // Version 0 is a new file, or one that a power loss has zeroed.
    if (version < 0 || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, which this release cannot read; continue with the release that wrote it"
              .formatted(paths.stateFile(), version));
    }
    ownerHash = owner.computeHash();
    storedOwnerHash = fields.getLong();
    if (storedOwnerHash != ownerHash) {
      version = 0;
      fields = ByteBuffer.allocate(FIELDS_BYTES);
    }
    bootHash = fields.getLong();
    inode = fields.getLong();
    committedOffset = fields.getLong();
    nextOffset = fields.getLong();
    endBytes = fields.getLong();
    String historyToken;
    if (version < 2) {
      rowBuffer = new RowBuffer(channel, RowBuffer.NO_OVERFLOW, 0);
      syncedBytes = isAfterPowerLoss() ? 0 : endBytes;
      historyToken = "";
    } else {
      syncedBytes = fields.getLong();
      nextOffset = Math.max(nextOffset, fields.getLong());
      rowBuffer = new RowBuffer(channel, fields.getLong(), fields.getLong());
      byte[] token = new byte[TOKEN_BYTES];
      fields.get(token);
      historyToken = new String(token, StandardCharsets.US_ASCII).trim();
    }
    head = new byte[Math.clamp(fields.getInt(), 0, MAX_HEAD_BYTES)];
    fields.get(head);
    history = new OutputHistory(fields.position(HISTORY_OFFSET), historyToken);
  }

  /** Opens or creates the state file, and locks it. The state of another owner reads as empty. */
  static OutputState open(OutputPaths paths, OutputOwner owner) throws IOException {
    FileChannel channel =
        FileChannel.open(
            paths.stateFile(),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      lockOutput(channel, paths);
      FileSync.syncPath(paths.getDirectory());
      return new OutputState(paths, owner, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Locks {@code channel}, which is one of the files of {@code paths}, until it is closed. */
  static void lockOutput(FileChannel channel, OutputPaths paths) throws IOException {
    if (channel.tryLock() == null) {
      throw new IOException(
          "another process is writing to %s; stop it first".formatted(paths.getOutput()));
    }
  }

  /** Returns whether the state file had no owner when it was opened. */
  boolean isNew() {
    return storedOwnerHash == 0;
  }

  boolean hasOtherOwner() {
    return !isNew() && storedOwnerHash != ownerHash;
  }

  /** Throws if the state file was deleted, moved or replaced. */
  void verifyPath() throws IOException {
    identity.verifyPath();
  }

  /**
   * Throws if the subscription's last commit, {@code position}, precedes the recorded one. Finished
   * files then have rows whose offsets the cluster sends again.
   */
  synchronized void verifyNotRestored(String subscriptionName, long position) {
    if (position < committedOffset) {
      throw new IllegalArgumentException(
          "%1$s has received the results below offset %2$d, but subscription '%3$s' continues at offset %4$d, as after a restore from a backup. Discard the rows from offset %4$d on that finished files hold, and pass --first-offset %4$d"
              .formatted(paths.getOutput(), committedOffset, subscriptionName, position));
    }
  }

  /** Returns a subscriber's token that names at least the results in the output. */
  synchronized String getHistoryToken() {
    return history.getLastToken();
  }

  /** Only for the time before the output is opened. Changes are stored with the next fields. */
  OutputHistory getHistory() {
    return history;
  }

  /** Records the token of rows that the output already has. */
  synchronized void recordToken(String token) throws IOException {
    history.recordToken(token, hasRows() && history.isEmpty() ? getFirstOffset() : 0);
    writeFields();
  }

  /** Returns the last commit that was recorded. The subscription may have a later one. */
  synchronized long getCommittedOffset() {
    return committedOffset;
  }

  /** Returns the offset after the last row that may have been written. */
  synchronized long getNextOffset() {
    return nextOffset;
  }

  synchronized long getEndBytes() {
    return endBytes;
  }

  /** No committed row ends after this length. */
  synchronized long getSyncedBytes() {
    return syncedBytes;
  }

  synchronized boolean hasRows() {
    return head.length > 0;
  }

  /** Requires {@link #hasRows}. */
  synchronized long getFirstOffset() {
    String text = new String(head, StandardCharsets.UTF_8);
    int rowStart = text.indexOf('\n') + 1;
    return Long.parseLong(text, rowStart, text.indexOf(',', rowStart), 10);
  }

  /** Requires {@link #hasRows}. */
  synchronized ResultFormat getFormat() {
    return new String(head, StandardCharsets.UTF_8).startsWith(ResultFormat.DEFAULT.getHeaderLine())
        ? ResultFormat.DEFAULT
        : ResultFormat.WITH_SERVED_PREDICTION;
  }

  /** Returns whether the output was closed with every row committed, so that it may be moved. */
  synchronized boolean isFinished() {
    return bootHash == 0 && inode != DELETED_INODE && nextOffset <= committedOffset;
  }

  /** If so, the row buffer and the offsets may be older than the output. */
  synchronized boolean isAfterPowerLoss() {
    return bootHash != 0 && bootHash != currentBootHash;
  }

  /** Returns whether the output's path names the recorded file. */
  synchronized boolean isOutputAtPath() throws IOException {
    try {
      return inode == readInode();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Returns the kept bytes of the output, without those that a power loss or a failed sync may have
   * damaged. Those are uncommitted.
   */
  synchronized InputStream openRecentBytes() {
    try {
      syncChannel();
    } catch (IOException _) {
      // The bytes below syncedBytes are still valid.
    }
    return rowBuffer.openRange(
        rowBuffer.getStartBytes(endBytes), isRowBufferIntact ? endBytes : syncedBytes);
  }

  /**
   * Records the output that {@code source} reads, which is now open.
   *
   * @param position the subscription's last commit
   * @throws java.io.EOFException if the output is shorter than {@code layout}
   */
  synchronized void recordOpening(FileChannel source, ResultFileLayout layout, long position)
      throws IOException {
    long length = layout.completeBytes();
    byte[] newHead =
        RowBuffer.readBytes(source, 0, layout.hasRows() ? Math.min(length, MAX_HEAD_BYTES) : 0)
            .array();
    RowBuffer newBuffer = rowBuffer.loadOutput(source, length, paths.stateFile());
    inode = readInode();
    rowBuffer = newBuffer;
    isRowBufferIntact = true;
    head = newHead;
    bootHash = currentBootHash;
    committedOffset = position;
    nextOffset = layout.nextOffset();
    endBytes = length;
    syncedBytes = length;
    syncFields();
    rowBuffer.truncateOverflow();
  }

  /**
   * Records {@code rows}, which follow {@code headerLine} and end before {@code endOffset}.
   *
   * @param token names these rows and all earlier ones
   */
  synchronized void recordRows(String headerLine, ByteBuffer rows, long endOffset, String token)
      throws IOException {
    boolean isFirstWrite = !hasRows();
    if (isFirstWrite) {
      ByteBuffer start = ByteBuffer.allocate(MAX_HEAD_BYTES);
      start.put(headerLine.getBytes(StandardCharsets.UTF_8));
      start.put(rows.slice(rows.position(), Math.min(rows.remaining(), start.remaining())));
      head = Arrays.copyOf(start.array(), start.position());
    }
    FileWrites.runWrite(paths.stateFile(), () -> rowBuffer.writeBytes(rows.duplicate(), endBytes));
    endBytes += rows.remaining();
    nextOffset = endOffset;
    recordToken(token);
    if (isFirstWrite) {
      syncChannel();
    }
  }

  /** Makes the recorded rows survive a power loss. Does not block {@link #recordRows}. */
  void syncRows() throws IOException {
    long length = getEndBytes();
    syncChannel();
    synchronized (this) {
      // Linux reports a failed write to only one of the threads that sync.
      if (!isRowBufferIntact) {
        throw new IOException("an earlier sync of %s has failed".formatted(paths.stateFile()));
      }
      syncedBytes = length;
      writeFields();
    }
    syncChannel();
  }

  synchronized void recordCommit(long offset) throws IOException {
    committedOffset = offset;
    writeFields();
  }

  /** Records that the output, whose rows are all synced and committed, gets no further rows. */
  synchronized void recordFinish() throws IOException {
    bootHash = 0;
    syncFields();
  }

  /** Records that the output has no file, and that the next one starts at {@code offset}. */
  synchronized void clearRows(long offset) throws IOException {
    head = new byte[0];
    committedOffset = offset;
    nextOffset = offset;
    recordFinish();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private long readInode() throws IOException {
    return (Long) Files.getAttribute(paths.file(), "unix:ino");
  }

  private void writeFields() throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(FIELDS_BYTES).putInt(FORMAT_VERSION);
    fields.putLong(ownerHash).putLong(bootHash).putLong(inode);
    fields.putLong(committedOffset).putLong(nextOffset).putLong(endBytes);
    fields.putLong(syncedBytes).putLong(0);
    fields.putLong(rowBuffer.overflowPosition()).putLong(rowBuffer.ringOrigin());
    fields.put(Arrays.copyOf(getHistoryToken().getBytes(StandardCharsets.US_ASCII), TOKEN_BYTES));
    fields.putInt(head.length).put(head);
    history.writeFields(fields.position(HISTORY_OFFSET));
    fields.flip();
    while (fields.hasRemaining()) {
      FileWrites.runWrite(paths.stateFile(), () -> channel.write(fields, fields.position()));
    }
  }

  private void syncFields() throws IOException {
    writeFields();
    syncChannel();
  }

  private void syncChannel() throws IOException {
    try {
      FileWrites.runWrite(paths.stateFile(), () -> channel.force(false));
    } catch (IOException e) {
      synchronized (this) {
        isRowBufferIntact = false;
      }
      throw e;
    }
  }
}
