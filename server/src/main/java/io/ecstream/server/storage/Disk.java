package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.files.FileLostException;
import java.io.IOException;
import java.util.List;

/**
 * One directory of files. Methods block and are thread-safe; a file has one writer at a time. After
 * a power loss, any part of an unsynced write, creation or deletion may be missing.
 */
public interface Disk {
  /** The unit of writing. A write never damages a block that it does not cover. */
  int BLOCK_BYTES = 4096;

  List<String> listFiles() throws IOException;

  /** Creates an empty file, which must not exist. */
  void createFile(String fileName) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String fileName) throws IOException;

  long getFileBytes(String fileName) throws IOException;

  /**
   * Writes the concatenation of {@code parts}, padded with zeros to whole blocks.
   *
   * @param position a multiple of {@link #BLOCK_BYTES}, at most the size of the file
   */
  void write(String fileName, long position, List<ByteString> parts) throws IOException;

  /** Reads exactly {@code byteCount} bytes from any position. */
  ByteString read(String fileName, long position, int byteCount) throws IOException;

  /**
   * Makes earlier writes durable. After a failure, a repeated call says nothing about them.
   *
   * @throws FileLostException if the file was deleted, replaced or truncated
   */
  void syncFile(String fileName) throws IOException;

  /** Makes earlier creations and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns the free space of the file system. */
  long getUsableBytes() throws IOException;

  /** Returns the size of the file system. */
  long getTotalBytes() throws IOException;

  /** Rounds {@code byteCount} up to a multiple of {@link #BLOCK_BYTES}. */
  static int roundUpToBlock(int byteCount) {
    return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
