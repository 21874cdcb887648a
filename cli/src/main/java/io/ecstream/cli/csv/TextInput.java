package io.ecstream.cli.csv;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReadAheadInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;

/**
 * The characters of a plain or compressed file, or of standard input.
 *
 * @param file null for a pipe
 */
record TextInput(String name, BufferedReader reader, @Nullable RegularFile file)
    implements Closeable {
  /**
   * Replaces undecodable bytes. No valid input decodes to a lone surrogate, so the fault can be
   * reported with its line and column, and only if the field is used.
   */
  private static final String MALFORMED_INPUT_MARKER = "\udfff";

  private static final Path STANDARD_INPUT = Path.of("/dev/stdin");
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int READ_AHEAD_BYTES = 1 << 20;
  private static final int SIGNATURE_BYTES = 6;
  private static final String PARQUET_SIGNATURE = "PAR1\u0015";
  private static final String XLS_SIGNATURE = "\u00d0\u00cf\u0011\u00e0";

  static TextInput open(Path file, Charset encoding) throws IOException {
    return open(file, findRegularFile(file), encoding);
  }

  /** Reads {@code regularFile}, or the pipe {@code file} if that is null. */
  static TextInput open(Path file, @Nullable RegularFile regularFile, Charset encoding)
      throws IOException {
    if (regularFile != null) {
      return openRegularFile(formatName(file), regularFile, encoding);
    }
    InputStream bytes =
        CsvInput.isStandardInput(file) ? System.in : new FileInputStream(file.toFile());
    return openStream(formatName(file), bytes, null, encoding);
  }

  private static String formatName(Path file) {
    return CsvInput.isStandardInput(file) ? "standard input" : file.toString();
  }

  /** Opens {@code file} if it is a regular file, and otherwise returns null. */
  static @Nullable RegularFile findRegularFile(Path file) throws IOException {
    boolean isStandardInput = CsvInput.isStandardInput(file);
    Path source = isStandardInput ? STANDARD_INPUT : file;
    // A redirected file that was deleted, or that only the shell may open, is read like a pipe.
    boolean isRegularFile =
        isStandardInput
            ? Files.isRegularFile(source) && Files.isReadable(source) && countLinks(source) > 0
            : Files.readAttributes(source, BasicFileAttributes.class).isRegularFile();
    if (!isRegularFile) {
      return null;
    }
    // The shell may have read lines. Descriptor 0 keeps its position for the next reader.
    long startPosition =
        isStandardInput ? new FileInputStream(FileDescriptor.in).getChannel().position() : 0;
    Object fileKey = RegularFile.readFileKey(source);
    OverwriteCheckingInputStream stream =
        new OverwriteCheckingInputStream(
            formatName(file), new RandomAccessFile(source.toFile(), "r"), startPosition);
    return new RegularFile(source, fileKey, stream);
  }

  /**
   * Reads the open regular file again, since a rotation may have given its path to another. Close
   * the result before this input.
   */
  TextInput reopenInput(Charset encoding) throws IOException {
    return openRegularFile(name, Objects.requireNonNull(file).reopenFile(), encoding);
  }

  private static TextInput openRegularFile(String name, RegularFile file, Charset encoding)
      throws IOException {
    InputStream bytes =
        ReadAheadInputStream.builder()
            .setInputStream(file.stream())
            .setBufferSize(READ_AHEAD_BYTES)
            .get();
    return openStream(name, bytes, file, encoding);
  }

  private static TextInput openStream(
      String name, InputStream bytes, @Nullable RegularFile regularFile, Charset encoding)
      throws IOException {
    try {
      return new TextInput(
          name, decodeBytes(name, decompressBytes(name, bytes), encoding), regularFile);
    } catch (IOException e) {
      bytes.close();
      throw new IOException("%s is truncated or damaged (%s)".formatted(name, e), e);
    } catch (CsvException e) {
      bytes.close();
      throw e;
    }
  }

  /** Returns whether reads never wait for a writer, and the input can be read again. */
  boolean isRegularFile() {
    return file != null;
  }

  static boolean hasUndecodableBytes(String text) {
    // The marker can also be the second half of a valid surrogate pair.
    return text.contains(MALFORMED_INPUT_MARKER)
        && !StandardCharsets.UTF_8.newEncoder().canEncode(text);
  }

  private static int countLinks(Path file) throws IOException {
    return (Integer) Files.getAttribute(file, "unix:nlink");
  }

  private static InputStream decompressBytes(String name, InputStream bytes) throws IOException {
    BufferedInputStream buffered = new BufferedInputStream(bytes, BUFFER_BYTES);
    byte[] signature = peekSignature(buffered);
    String signatureText = new String(signature, StandardCharsets.ISO_8859_1);
    if (signatureText.startsWith(PARQUET_SIGNATURE)) {
      throw new CsvException(name + " is a Parquet file; export it as CSV");
    }
    if (ZstdUtils.matches(signature, signature.length)) {
      throw new CsvException(
          name + " is compressed with zstd; decompress it, or use gzip, bzip2 or xz");
    }
    if (BZip2CompressorInputStream.matches(signature, signature.length)) {
      return new BZip2CompressorInputStream(buffered, true);
    }
    if (XZCompressorInputStream.matches(signature, signature.length)) {
      return new XZInputStream(buffered);
    }
    if (ZipArchiveInputStream.matches(signature, signature.length)
        || signatureText.startsWith(XLS_SIGNATURE)) {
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

  private static byte[] peekSignature(BufferedInputStream bytes) throws IOException {
    bytes.mark(SIGNATURE_BYTES);
    byte[] signature = bytes.readNBytes(SIGNATURE_BYTES);
    bytes.reset();
    return signature;
  }

  /** In UTF-16, every second byte of Latin characters is 0. No other text starts that way. */
  private static Charset detectUtf16(byte[] signature, Charset defaultEncoding) {
    return Stream.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)
        .filter(charset -> new String(signature, charset).matches("[\\x01-\\xff]+"))
        .findFirst()
        .orElse(defaultEncoding);
  }

  private static BufferedReader decodeBytes(String name, InputStream bytes, Charset encoding)
      throws IOException {
    BufferedInputStream buffered = new BufferedInputStream(bytes);
    Charset unmarkedEncoding = detectUtf16(peekSignature(buffered), encoding);
    BOMInputStream content =
        BOMInputStream.builder()
            .setInputStream(buffered)
            .setByteOrderMarks(
                ByteOrderMark.UTF_8,
                ByteOrderMark.UTF_16LE,
                ByteOrderMark.UTF_16BE,
                ByteOrderMark.UTF_32LE,
                ByteOrderMark.UTF_32BE)
            .get();
    CharsetDecoder decoder =
        (content.hasBOM() ? Charset.forName(content.getBOMCharsetName()) : unmarkedEncoding)
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(MALFORMED_INPUT_MARKER);
    return new BoundedLineReader(name, new InputStreamReader(content, decoder));
  }

  /** Closes a regular file. A pipe stays open, since closing would wait for a blocked read. */
  @Override
  public void close() throws IOException {
    if (isRegularFile()) {
      reader.close();
    }
  }
}
