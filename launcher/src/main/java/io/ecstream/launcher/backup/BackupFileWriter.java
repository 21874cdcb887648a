package io.ecstream.launcher.backup;

import static io.ecstream.launcher.backup.BackupHeader.HEADER_BYTES;

import com.google.protobuf.MessageLite;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.server.restore.NodeRestorer;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Writes a backup to a temporary file, which only its owner can read, and renames that when it is
 * complete. So the target is always an earlier backup of the same cluster, the new one, or absent.
 */
final class BackupFileWriter implements Closeable {
  private static final int BUFFER_BYTES = 1 << 20;

  /** One sync of gigabytes would delay the commits of nodes that share the disk. */
  private static final long MAX_UNSYNCED_BYTES = 8 << 20;

  private final Path file;
  private final Path directory;
  private final Path temporaryFile;
  private final FileChannel channel;
  private final CheckedOutputStream body;
  private long unsyncedBytes;
  private long historyId;

  BackupFileWriter(Path target) throws IOException {
    if (Files.exists(target) && !isBackup(target)) {
      throw new IOException(
          target + " exists and is not a backup; name a new file, or a backup to replace");
    }
    file = Files.exists(target) ? target.toRealPath() : target.toAbsolutePath();
    directory = Objects.requireNonNull(file.getParent());
    if (!Files.isDirectory(directory)) {
      throw new IOException("cannot write %s: %s is no directory".formatted(target, directory));
    }
    temporaryFile = Files.createTempFile(directory, "." + file.getFileName() + ".", ".partial");
    temporaryFile.toFile().deleteOnExit();
    channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE).position(HEADER_BYTES);
    body =
        new CheckedOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES),
            new CRC32C());
  }

  /** Writes the first message. Throws if the target is a backup of another cluster. */
  void appendManifest(BackupManifest manifest) throws IOException {
    historyId = NodeRestorer.readHistoryId(manifest.getState());
    requireSameCluster();
    appendMessage(manifest);
  }

  void appendMessage(MessageLite message) throws IOException {
    message.writeDelimitedTo(body);
    unsyncedBytes += message.getSerializedSize();
    if (unsyncedBytes > MAX_UNSYNCED_BYTES) {
      unsyncedBytes = 0;
      channel.force(/* metaData= */ false);
    }
  }

  /** Replaces the target durably. */
  void commitFile() throws IOException {
    body.flush();
    BackupHeader header =
        new BackupHeader(channel.position() - HEADER_BYTES, (int) body.getChecksum().getValue());
    Channels.newOutputStream(channel.position(0)).write(header.toBytes().array());
    channel.force(/* metaData= */ true);
    // Another cluster's backup may have created the target meanwhile.
    requireSameCluster();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileSync.syncPath(directory);
  }

  /** Deletes the temporary file, unless it is committed. */
  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryFile);
  }

  /** A cluster that was formatted again keeps its {@code cluster_id}, but not its history id. */
  private void requireSameCluster() throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    long targetHistoryId;
    try {
      targetHistoryId = NodeRestorer.readHistoryId(BackupFileReader.readManifest(file).getState());
    } catch (IOException e) {
      throw new IOException(
          "%s is not replaced, because it does not show which cluster it is from: %s; name a new file, or move that one away"
              .formatted(file, e.getMessage()),
          e);
    }
    if (targetHistoryId != historyId) {
      throw new IOException(
          "%s is not replaced, because it is a backup of another cluster, or of this one before it was created again; name a new file, or move that one away"
              .formatted(file));
    }
  }

  private static boolean isBackup(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(path)) {
      return BackupHeader.hasMagic(input.readNBytes(HEADER_BYTES));
    }
  }
}
