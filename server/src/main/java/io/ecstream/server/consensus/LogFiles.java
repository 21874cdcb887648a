package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.files.FileLostException;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.SparseFiles;
import io.ecstream.server.wire.RaftLogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RaftLog} on disk. A record with a snapshot starts the next generation, which overwrites
 * the one before the current, so a torn write always leaves a complete file. Methods block, and one
 * runs at a time. Each record starts at a block boundary:
 *
 * <pre>
 *   0 int32  CRC-32C of the rest of the record, exclusive or its position in the file
 *   4 int32  format version
 *   8 int64  generation; its parity selects the file
 *  16 int64  a random token, which tells the generation's records from overwritten ones
 *  24 int32  length
 *  28        a RaftLogRecord; with format version 4, compressed in the zlib format
 * </pre>
 */
final class LogFiles {
  static final List<String> FILE_NAMES = List.of("log-0", "log-1");
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFiles.class);
  private static final int FORMAT_VERSION = 3;

  /** Of a first record whose plain form would not fit into both files. */
  private static final int COMPRESSED_FORMAT_VERSION = 4;

  /** Its checksum omits the position. At position 0, every version has the same checksum. */
  private static final int EARLIER_FORMAT_VERSION = 2;

  private static final int VERSION_OFFSET = 4;
  private static final int GENERATION_OFFSET = 8;
  private static final int TOKEN_OFFSET = 16;
  private static final int LENGTH_OFFSET = 24;
  private static final int HEADER_BYTES = 28;

  /** The size that {@link #reserveSpace} gives each file. */
  static final int MIN_FILE_BYTES = 1 << 20;

  /** Zeros that extend a file, because a sync that changes its size takes more operations. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[MIN_FILE_BYTES]);

  private record Content(long generation, List<RaftLogRecord> records) {}

  private final Disk disk;
  private final String clusterId;
  private final Set<String> openFileNames = new TreeSet<>();
  private long generation;
  private long token;
  private long endPosition;

  /** The bytes of this generation's records, which estimate the next generation's first record. */
  private long contentBytes;

  /** The size that this generation has requested for the other file. */
  private long reservedBytes;

  /** The other file's size after a failed extension, until {@link #takeCompactionLimit} uses it. */
  private long nextFileBytes = Long.MAX_VALUE;

  LogFiles(Disk disk, String clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
  }

  /**
   * Extends both files with zeros. A write that finds the disk full starts the next generation, so
   * the log then continues within the existing files.
   */
  static void reserveSpace(Disk disk) throws IOException {
    for (String fileName : FILE_NAMES) {
      if (!disk.listFiles().contains(fileName)) {
        disk.createFile(fileName);
      }
      extendFile(disk, fileName, MIN_FILE_BYTES);
      SparseFiles.rewriteZeroBlocks(disk, fileName);
    }
  }

  private static void extendFile(Disk disk, String fileName, long minBytes) throws IOException {
    long position = Disk.roundUpToBlock(Math.toIntExact(disk.getFileBytes(fileName)));
    for (; position < minBytes; position += PADDING.size()) {
      int byteCount = (int) Math.min(PADDING.size(), minBytes - position);
      disk.write(fileName, position, List.of(PADDING.substring(0, byteCount)));
    }
  }

  /**
   * Reads the newest generation up to its first unreadable record. Damage therefore yields an old
   * or empty log, which admission handles.
   */
  RaftLog recoverLog() throws IOException {
    Content newest = new Content(0, List.of());
    for (String fileName : FILE_NAMES) {
      if (disk.listFiles().contains(fileName)) {
        openFileNames.add(fileName);
        // The next generation overwrites the other file.
        disk.syncFile(fileName);
        Content content = readFile(fileName);
        newest = content.generation() > newest.generation() ? content : newest;
      }
    }
    generation = newest.generation();
    return RaftLog.fromRecords(newest.records());
  }

  /** Writes and syncs the marker of a new cluster, unless the disk has it or a term. */
  void formatLog(long randomToken) throws IOException {
    RaftLog log = recoverLog();
    if (log.isUnformatted()) {
      log.markFormatted();
      writeRecord(log.startWrite().orElseThrow(), randomToken);
    }
  }

  /**
   * Writes and syncs {@code record}. It must have a snapshot after a recovery or a failure. The
   * deletion of the file is an ordinary failure, because that snapshot creates a file again.
   *
   * @param randomToken used if the record starts a generation
   */
  void writeRecord(RaftLogRecord.Builder record, long randomToken) throws IOException {
    try {
      writeAndSync(record, randomToken);
    } catch (FileLostException e) {
      if (listDeletedFiles().isEmpty()) {
        throw e;
      }
      throw new IOException(e);
    }
  }

  /**
   * Returns the bytes to compact the log to, if it is about to exceed the other file, and otherwise
   * 0. A restart must write the whole log there, and cannot compact it, because the commit index is
   * not stored. Returns each limit once.
   */
  long takeCompactionLimit() {
    if (contentBytes <= nextFileBytes - MIN_FILE_BYTES / 4) {
      return 0;
    }
    long limitBytes = Math.max(0, nextFileBytes - MIN_FILE_BYTES / 2);
    nextFileBytes = Long.MAX_VALUE;
    return limitBytes;
  }

  private void writeAndSync(RaftLogRecord.Builder record, long randomToken) throws IOException {
    boolean isFirst = record.hasSnapshot();
    long nextGeneration = isFirst ? generation + 1 : generation;
    String fileName = FILE_NAMES.get((int) (nextGeneration % 2));
    if (isFirst) {
      record.setClusterId(clusterId);
      token = randomToken;
      endPosition = 0;
      contentBytes = 0;
      reservedBytes = MIN_FILE_BYTES;
      nextFileBytes = Long.MAX_VALUE;
      closeDeletedFiles();
      if (!disk.listFiles().contains(fileName)) {
        disk.createFile(fileName);
      }
      openFileNames.add(fileName);
      disk.syncDirectory();
    }
    ByteString body = record.build().toByteString();
    ByteString bytes =
        isFirst && computeMissingBytes(body.size()) > 0
            ? encodeRecord(compressBody(body), COMPRESSED_FORMAT_VERSION, nextGeneration)
            : encodeRecord(body, FORMAT_VERSION, nextGeneration);
    long nextPosition = endPosition + Disk.roundUpToBlock(bytes.size());
    long paddingBytes =
        nextPosition > disk.getFileBytes(fileName) ? Math.min(nextPosition, PADDING.size()) : 0;
    if (isFirst) {
      // More would take the space that the other file needs.
      paddingBytes = Math.min(paddingBytes, computeFileBytes(bytes.size()) - nextPosition);
    }
    try {
      disk.write(fileName, endPosition, List.of(bytes, PADDING.substring(0, (int) paddingBytes)));
    } catch (FileLostException e) {
      throw e;
    } catch (IOException e) {
      long missingBytes = computeMissingBytes(contentBytes + bytes.size());
      throw new IOException(
          missingBytes > 0
              ? "%s; the log files need %d MiB more free space"
                  .formatted(e, Math.ceilDiv(missingBytes, 1 << 20))
              : e.toString(),
          e);
    }
    disk.syncFile(fileName);
    generation = nextGeneration;
    endPosition = nextPosition;
    contentBytes += bytes.size() - HEADER_BYTES;
    reserveNextGeneration();
  }

  /** Keeps the other file at least half of {@link #MIN_FILE_BYTES} larger than the content. */
  private void reserveNextGeneration() throws FileLostException {
    String fileName = FILE_NAMES.get((int) ((generation + 1) % 2));
    long minBytes = computeFileBytes(contentBytes);
    if (minBytes <= reservedBytes || !openFileNames.contains(fileName)) {
      return;
    }
    reservedBytes = minBytes;
    try {
      nextFileBytes = disk.getFileBytes(fileName);
      extendFile(disk, fileName, minBytes);
      nextFileBytes = Long.MAX_VALUE;
    } catch (FileLostException e) {
      throw e;
    } catch (IOException e) {
      // The record is synced, and a failure would end this generation although its file has space.
      LOGGER.warn("Cannot extend {} in {} to {} bytes: {}", fileName, disk, minBytes, e.toString());
    }
  }

  private static long computeFileBytes(long recordBytes) {
    return Math.ceilDiv(recordBytes + MIN_FILE_BYTES / 2, MIN_FILE_BYTES) * MIN_FILE_BYTES;
  }

  /** Returns the further free space that both files need for records of {@code recordBytes}. */
  private long computeMissingBytes(long recordBytes) throws IOException {
    long growthBytes = 0;
    for (String fileName : FILE_NAMES) {
      long fileBytes = openFileNames.contains(fileName) ? disk.getFileBytes(fileName) : 0;
      growthBytes += Math.max(0, computeFileBytes(recordBytes) - fileBytes);
    }
    return growthBytes == 0 ? 0 : Math.max(0, growthBytes - disk.getUsableBytes());
  }

  private static ByteString compressBody(ByteString body) throws IOException {
    ByteString.Output compressed = ByteString.newOutput();
    try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
      body.writeTo(output);
    }
    return compressed.toByteString();
  }

  /** Returns a copy, so that the entries do not retain the whole file. */
  private static ByteString decodeBody(ByteString body, int version) throws IOException {
    if (version != COMPRESSED_FORMAT_VERSION) {
      return ByteString.copyFrom(body.toByteArray());
    }
    try (InflaterInputStream input = new InflaterInputStream(body.newInput())) {
      return ByteString.copyFrom(input.readAllBytes());
    }
  }

  private List<String> listDeletedFiles() throws IOException {
    List<String> existingNames = disk.listFiles();
    return openFileNames.stream().filter(name -> !existingNames.contains(name)).toList();
  }

  private void closeDeletedFiles() throws IOException {
    for (String fileName : listDeletedFiles()) {
      LOGGER.warn("{} in {} was deleted; writing the Raft log again", fileName, disk);
      disk.deleteFile(fileName);
      openFileNames.remove(fileName);
    }
  }

  private ByteString encodeRecord(ByteString body, int version, long recordGeneration) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(VERSION_OFFSET, version)
            .putLong(GENERATION_OFFSET, recordGeneration)
            .putLong(TOKEN_OFFSET, token)
            .putInt(LENGTH_OFFSET, body.size());
    ByteString fields = ByteString.copyFrom(header.array()).substring(VERSION_OFFSET);
    header.putInt(0, Checksums.computeCrc32c(fields, body) ^ (int) endPosition);
    return ByteString.copyFrom(header).concat(body);
  }

  private Content readFile(String fileName) throws IOException {
    ByteString bytes = disk.read(fileName, 0, Math.toIntExact(disk.getFileBytes(fileName)));
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer().slice();
    List<RaftLogRecord> records = new ArrayList<>();
    for (int start = 0; bytes.size() - start >= HEADER_BYTES; ) {
      int length = buffer.getInt(start + LENGTH_OFFSET);
      int end = start + HEADER_BYTES + length;
      int version = buffer.getInt(start + VERSION_OFFSET);
      if (length < 0
          || length > bytes.size() - start - HEADER_BYTES
          || buffer.getLong(start + TOKEN_OFFSET) != buffer.getLong(TOKEN_OFFSET)
          || (buffer.getInt(start) ^ (version == EARLIER_FORMAT_VERSION ? 0 : start))
              != Checksums.computeCrc32c(bytes.substring(start + VERSION_OFFSET, end))) {
        break;
      }
      verifyVersion(fileName, version);
      ByteString body = decodeBody(bytes.substring(end - length, end), version);
      RaftLogRecord record = Protobufs.parseMessage(RaftLogRecord.parser(), body);
      if (!continuesRecords(records, record)) {
        break;
      }
      records.add(record);
      start = Disk.roundUpToBlock(end);
    }
    if (records.isEmpty()) {
      // A file that has never had a record is empty, or has the zeros of reserveSpace.
      if (!PADDING.startsWith(bytes)) {
        LOGGER.warn("Ignoring {} in {}: its first record is torn or damaged", fileName, disk);
      }
      return new Content(0, records);
    }
    if (!records.getFirst().getClusterId().equals(clusterId)) {
      throw createForeignLogFailure(disk + "/" + fileName);
    }
    return new Content(buffer.getLong(GENERATION_OFFSET), records);
  }

  /** Rejects most misdirected writes that the checksum of version 2 accepts. */
  private static boolean continuesRecords(List<RaftLogRecord> records, RaftLogRecord next) {
    if (records.isEmpty()) {
      return next.hasSnapshot();
    }
    RaftLogRecord last = records.getLast();
    return !next.hasSnapshot()
        && next.getTerm() >= last.getTerm()
        && next.getFirstIndex() <= last.getFirstIndex() + last.getEntriesCount();
  }

  static FatalNodeException createForeignLogFailure(String path) {
    return new FatalNodeException(
        path + " belongs to another cluster_id; restore that id or use another data_directory");
  }

  private void verifyVersion(String fileName, int version) {
    if (version < EARLIER_FORMAT_VERSION || version > COMPRESSED_FORMAT_VERSION) {
      throw new FatalNodeException(
          "%s/%s has format version %d, but this release reads %d; upgrade it"
              .formatted(disk, fileName, version, COMPRESSED_FORMAT_VERSION));
    }
  }
}
