package io.ecstream.cli.csv;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * The characters of a plain or gzip-compressed file, or of standard input.
 *
 * @param isRegularFile whether reads never wait for a writer, and the input can be read again
 */
record TextInput(String name, BufferedReader reader, boolean isRegularFile) implements Closeable {
  /**
   * Replaces undecodable bytes. No valid input decodes to a lone surrogate, so the fault can be
   * reported with its line and column, and only if the field is used.
   */
  private static final String MALFORMED_INPUT_MARKER = "\udfff";

  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SIGNATURE_BYTES = 4;

  static TextInput open(Path file, Charset encoding) throws IOException {
    boolean isStandardInput = CsvInput.isStandardInput(file);
    String name = isStandardInput ? "standard input" : file.toString();
    InputStream bytes = isStandardInput ? System.in : new FileInputStream(file.toFile());
    try {
      return new TextInput(
          name,
          decodeBytes(decompressBytes(name, bytes), encoding),
          !isStandardInput && Files.isRegularFile(file));
    } catch (IOException e) {
      bytes.close();
      throw new IOException("%s is truncated or damaged (%s)".formatted(name, e), e);
    } catch (CsvException e) {
      bytes.close();
      throw e;
    }
  }

  static boolean hasUndecodableBytes(String text) {
    // The marker can also be the second half of a valid surrogate pair.
    return text.contains(MALFORMED_INPUT_MARKER)
        && !StandardCharsets.UTF_8.newEncoder().canEncode(text);
  }

  private static InputStream decompressBytes(String name, InputStream bytes) throws IOException {
    BufferedInputStream buffered = new BufferedInputStream(bytes, BUFFER_BYTES);
    buffered.mark(SIGNATURE_BYTES);
    byte[] signature = buffered.readNBytes(SIGNATURE_BYTES);
    buffered.reset();
    if (ZipArchiveInputStream.matches(signature, signature.length)) {
      throw new CsvException(
          name + " is a zip archive or a spreadsheet; extract the CSV, or save the sheet as CSV");
    }
    // The JDK's GZIPInputStream reports an invalid header of a later member as the end of the
    // input.
    return GzipCompressorInputStream.matches(signature, signature.length)
        ? GzipCompressorInputStream.builder()
            .setInputStream(buffered)
            .setDecompressConcatenated(true)
            .get()
        : buffered;
  }

  private static BufferedReader decodeBytes(InputStream bytes, Charset encoding)
      throws IOException {
    BOMInputStream content =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    CharsetDecoder decoder =
        (content.hasBOM() ? Charset.forName(content.getBOMCharsetName()) : encoding)
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(MALFORMED_INPUT_MARKER);
    return new BufferedReader(new InputStreamReader(content, decoder));
  }

  /** Closes a regular file. A pipe stays open, since closing would wait for a blocked read. */
  @Override
  public void close() throws IOException {
    if (isRegularFile) {
      reader.close();
    }
  }
}
