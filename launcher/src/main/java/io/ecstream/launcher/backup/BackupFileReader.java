package io.ecstream.launcher.backup;

import static io.ecstream.launcher.backup.BackupHeader.HEADER_BYTES;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.Parser;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupTable;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a backup file, after verifying all of it. {@link BackupHeader} has the layout. */
final class BackupFileReader implements Closeable {
  private static final int BUFFER_BYTES = 1 << 20;

  private final InputStream body;
  private final BackupManifest manifest;

  /** Throws with the cause if {@code file} is truncated, damaged or of another format. */
  BackupFileReader(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("the backup %s does not exist, or is no regular file".formatted(file));
    }
    // One descriptor, because a later backup may replace the file between the two passes.
    FileChannel channel = FileChannel.open(file);
    try {
      verifyContent(channel, file);
      body =
          new BufferedInputStream(
              Channels.newInputStream(channel.position(HEADER_BYTES)), BUFFER_BYTES);
      manifest = BackupManifest.parseDelimitedFrom(body);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Reads only the start of {@code file}, and so does not verify its checksum. */
  static BackupManifest readManifest(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      var _ = BackupHeader.parseHeader(input.readNBytes(HEADER_BYTES), file);
      BackupManifest manifest = BackupManifest.parseDelimitedFrom(input);
      if (manifest == null) {
        throw new IOException("the backup %s is truncated: it has only a header".formatted(file));
      }
      return manifest;
    }
  }

  BackupManifest getManifest() {
    return manifest;
  }

  /** Returns the tables, which must be read before the results. */
  Iterator<BackupTable> iterateTables() {
    return Iterators.limit(
        iterateMessages(BackupTable.parser()), manifest.getState().getTableIdsCount());
  }

  /** Returns the results that no earlier iterator has returned. */
  Iterator<BackupResults> iterateResults() {
    return iterateMessages(BackupResults.parser());
  }

  private <T> Iterator<T> iterateMessages(Parser<T> parser) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable T computeNext() {
        try {
          T message = parser.parseDelimitedFrom(body);
          return message == null ? endOfData() : message;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  @Override
  public void close() throws IOException {
    body.close();
  }

  private static void verifyContent(FileChannel channel, Path file) throws IOException {
    InputStream input = Channels.newInputStream(channel);
    BackupHeader header = BackupHeader.parseHeader(input.readNBytes(HEADER_BYTES), file);
    long expectedBytes = HEADER_BYTES + header.bodyBytes();
    if (channel.size() != expectedBytes) {
      throw new IOException(
          "the backup %s is %s: it has %d bytes, but its header states %d"
              .formatted(
                  file,
                  channel.size() < expectedBytes ? "truncated" : "damaged",
                  channel.size(),
                  expectedBytes));
    }
    CheckedInputStream checked = new CheckedInputStream(input, new CRC32C());
    checked.transferTo(OutputStream.nullOutputStream());
    if ((int) checked.getChecksum().getValue() != header.bodyChecksum()) {
      throw new IOException(
          "the backup %s is damaged: its content does not match its checksum".formatted(file));
    }
  }
}
