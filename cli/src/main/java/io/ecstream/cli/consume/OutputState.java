package io.ecstream.cli.consume;

import com.google.common.hash.Hashing;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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
 * int32  format version, 1
 * int64  hash of the cluster id and the subscription's name and creation token
 * int64  hash of the boot id while rows may be unsynced, else 0
 * int64  inode of the output, or -1 once it is deleted
 * int64  committedOffset
 * int64  nextOffset
 * int64  endBytes, the length of the output
 * int32  length of the head, 0 if the output has no rows
 * byte[] the head: the first bytes of the output, which identify a copy of it
 * </pre>
 *
 * From {@code RING_OFFSET} on, a ring buffer holds the last {@code RING_BYTES} of the output.
 */
final class OutputState implements Closeable {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_HEAD_BYTES = 2048;
  private static final int RING_OFFSET = 4096;
  private static final int RING_BYTES = 64 << 20;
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
  private byte[] head = {};

  private OutputState(Path output, Path path, FileChannel channel) throws IOException {
    this.output = output;
    this.path = path;
    this.channel = channel;
    if (channel.tryLock() == null) {
      throw new IOException("another process is writing to %s; stop it first".formatted(output));
    }
    byte[] content = Channels.newInputStream(channel).readNBytes(RING_OFFSET);
    ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(content, RING_OFFSET));
    int version = fields.getInt();
    // Version 0 is a new file, or one that a power loss has zeroed.
    if (version != FORMAT_VERSION && version != 0) {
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
    head = new byte[Math.clamp(fields.getInt(), 0, MAX_HEAD_BYTES)];
    fields.get(head);
  }

  /** Opens or creates the state of the output {@code file}, and locks it. */
  static OutputState open(Path file) throws IOException {
    Path output = file;
    // Unlike toRealPath, this also resolves a link whose target was renamed.
    for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(output); count++) {
      output = output.resolveSibling(Files.readSymbolicLink(output));
    }
    Path path = output.resolveSibling("." + output.getFileName() + ".state");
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

  /** Ignores the state of another subscription, or of a cluster that was since restored. */
  synchronized void selectOwner(@Nullable String clusterId, Subscription subscription) {
    long hash =
        hashText(
            clusterId + "\n" + subscription.getName() + "\n" + subscription.getCreationToken());
    if (hash != ownerHash || subscription.getPosition() < committedOffset) {
      ownerHash = hash;
      head = new byte[0];
    }
  }

  synchronized boolean hasRows() {
    return head.length > 0;
  }

  synchronized byte[] getHead() {
    return head;
  }

  synchronized long getEndBytes() {
    return endBytes;
  }

  synchronized boolean isDeleted() {
    return inode == DELETED_INODE;
  }

  /** Returns whether {@code file} is the output, under whichever name. */
  synchronized boolean hasInodeOf(Path file) throws IOException {
    return Files.exists(file) && readInode(file) == inode;
  }

  /** If so, the ring buffer and the offsets may be older than the output. */
  synchronized boolean isAfterPowerLoss() {
    return bootHash != 0 && bootHash != currentBootHash;
  }

  synchronized boolean mayHaveRowsFrom(long offset) {
    return nextOffset > offset || isAfterPowerLoss();
  }

  /** Returns the output's bytes from {@code startBytes} on, or the last ones that are kept. */
  synchronized byte[] readTail(long startBytes) throws IOException {
    long position = Math.max(startBytes, endBytes - RING_BYTES);
    ByteBuffer tail = ByteBuffer.allocate(Math.toIntExact(endBytes - position));
    while (tail.hasRemaining()) {
      long ringIndex = (position + tail.position()) % RING_BYTES;
      if (channel.read(tail, RING_OFFSET + ringIndex) < 0) {
        break; // A power loss has shortened the file.
      }
    }
    return tail.array();
  }

  /** Records the output that {@code source} reads. Returns false if it was truncated meanwhile. */
  synchronized boolean tryLoadOutput(FileChannel source, ResultFileLayout layout, long position)
      throws IOException {
    long length = layout.completeBytes();
    ByteBuffer newHead = ByteBuffer.allocate((int) Math.min(length, MAX_HEAD_BYTES));
    ByteBuffer tail = ByteBuffer.allocate((int) Math.min(length, RING_BYTES));
    if (!tryFill(newHead, source, 0) || !tryFill(tail, source, length - tail.capacity())) {
      return false;
    }
    writeRing(tail.flip(), length - tail.capacity());
    head = layout.hasRows() ? newHead.array() : new byte[0];
    bootHash = currentBootHash;
    inode = readInode(output);
    committedOffset = position;
    nextOffset = layout.nextOffset();
    endBytes = length;
    syncFields();
    return true;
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
    writeRing(rows.duplicate(), endBytes);
    endBytes += rows.remaining();
    nextOffset = endOffset;
    writeFields();
    if (isFirstWrite) {
      channel.force(false);
    }
  }

  synchronized void recordCommit(long offset) throws IOException {
    committedOffset = offset;
    writeFields();
  }

  /** Records the file that has replaced a deleted output. */
  synchronized void recordInode() throws IOException {
    inode = readInode(output);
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

  private void writeRing(ByteBuffer bytes, long startBytes) throws IOException {
    for (long position = startBytes; bytes.hasRemaining(); ) {
      int ringIndex = (int) (position % RING_BYTES);
      int length = Math.min(bytes.remaining(), RING_BYTES - ringIndex);
      int byteCount = channel.write(bytes.slice(bytes.position(), length), RING_OFFSET + ringIndex);
      bytes.position(bytes.position() + byteCount);
      position += byteCount;
    }
  }

  private void writeFields() throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(RING_OFFSET).putInt(FORMAT_VERSION);
    fields.putLong(ownerHash).putLong(bootHash).putLong(inode);
    fields.putLong(committedOffset).putLong(nextOffset).putLong(endBytes);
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

  private static long readInode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  private static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }
}
