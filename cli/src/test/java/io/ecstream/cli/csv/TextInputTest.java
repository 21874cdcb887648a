package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The compression formats and character encodings of an input. */
@Timeout(60)
class TextInputTest extends CsvReaderFixture {
  @ParameterizedTest
  @CsvSource({"UTF-16LE,true", "UTF-16LE,false", "UTF-16BE,false", "UTF-32LE,true"})
  void detectsWideEncodings(Charset encoding, boolean hasByteOrderMark) throws Exception {
    assertThat(readEvents(((hasByteOrderMark ? "\ufeff" : "") + CLEAN).getBytes(encoding)))
        .isEqualTo(CLEAN_EVENTS);
  }

  @Test
  void refusesAnOverlongLineAboveOrInPlaceOfTheHeader() {
    String line = "x".repeat((8 << 20) + 1);
    assertThatThrownBy(() -> readEvents(line)).hasMessageContaining("line 1: the line exceeds");
    assertThatThrownBy(() -> readEvents("title\r\n" + line + "\n" + CLEAN))
        .hasMessageContaining("line 2: the line exceeds");
  }

  @Test
  void refusesUndecodableStreamUnlessTheEncodingIsGiven() throws Exception {
    assertThatThrownBy(() -> readEvents(CLEAN.getBytes(ISO_8859_1)))
        .hasMessageContainingAll("line 2", "column 'stream'", "--encoding");
    options.encoding = ISO_8859_1;
    assertThat(readEvents(CLEAN.getBytes(ISO_8859_1))).isEqualTo(CLEAN_EVENTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz"})
  void readsEveryCompressedMemberAndRefusesATruncatedOne(String format) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String member : List.of(HEADER, CLEAN.substring(HEADER.length()))) {
      try (OutputStream compressor =
          new CompressorStreamFactory().createCompressorOutputStream(format, bytes)) {
        compressor.write(member.getBytes(UTF_8));
      }
    }
    assertThat(readEvents(bytes.toByteArray())).isEqualTo(CLEAN_EVENTS);
    assertThatThrownBy(() -> readEvents(Arrays.copyOf(bytes.toByteArray(), bytes.size() - 9)))
        .hasMessageContaining("truncated or damaged");
  }

  @Test
  void refusesTruncatedGzip() throws Exception {
    byte[] compressed = compressText(CLEAN + "b,4,0,1,2\n".repeat(100_000));
    assertThatThrownBy(() -> readEvents(Arrays.copyOf(compressed, compressed.length - 20)))
        .hasMessageContaining("truncated or damaged");
  }

  @Test
  void refusesASecondGzipMemberThatIsCutAtAnyByte() throws Exception {
    byte[] member = compressText("a,2,0,3,4\n");
    for (int length = 1; length < member.length; length++) {
      byte[] tail = Arrays.copyOf(member, length);
      assertThatThrownBy(() -> readGzipWithTail(tail)).hasMessageContaining("truncated or damaged");
    }
  }

  @Test
  void refusesPlainRowsAfterAGzipMember() {
    assertThatThrownBy(() -> readGzipWithTail("a,2,0,3,4\n".getBytes(UTF_8)))
        .hasMessageContaining("truncated or damaged");
  }

  @Test
  void namesAZipArchive() throws Exception {
    Path file = directory.resolve("events.zip");
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
      archive.putNextEntry(new ZipEntry("events.csv"));
      archive.write(HEADER.getBytes(UTF_8));
    }
    assertThatThrownBy(() -> readEvents(Files.readAllBytes(file)))
        .hasMessageContaining("is a zip archive");
  }

  private void readGzipWithTail(byte[] tail) throws Exception {
    readEvents(Bytes.concat(compressText(CLEAN), tail));
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream compressor = new GZIPOutputStream(bytes)) {
      compressor.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
