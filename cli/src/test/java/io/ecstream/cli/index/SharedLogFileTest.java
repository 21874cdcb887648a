package io.ecstream.cli.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Models Linux: bytes whose write-back failed stay readable until the page cache drops them. */
class SharedLogFileTest {
  private final BitSet durableBytes = new BitSet();

  @TempDir Path directory;

  @Test
  void keepsTheRecordsAfterOneWhoseSyncFailed() throws IOException {
    appendWithFailedSync(createRecord(1));
    SharedLogFile log = openLog();
    log.readNewRecords();
    log.appendRecord(createRecord(2));

    evictPageCache();

    assertThat(openLog().readNewRecords()).containsExactly(createRecord(1), createRecord(2));
  }

  @Test
  void keepsARecordWhoseSyncFailedOnceAProcessHasReadIt() throws IOException {
    appendWithFailedSync(createRecord(1));
    assertThat(openLog().readNewRecords()).hasSize(1);

    evictPageCache();

    assertThat(openLog().readNewRecords()).containsExactly(createRecord(1));
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 127, -1})
  void refusesAnInvalidLengthBeforeAValidRecord(byte fill) throws IOException {
    SharedLogFile log = openLog();
    log.appendRecord(createRecord(1));
    log.appendRecord(createRecord(2));
    overwriteFirstHeader(fill);

    assertThatThrownBy(() -> openLog().readNewRecords()).hasMessageContaining("is damaged");
  }

  @Test
  void ignoresALastRecordWhoseHeaderWasNotWritten() throws IOException {
    openLog().appendRecord(createRecord(1));
    overwriteFirstHeader((byte) 0);

    assertThat(openLog().readNewRecords()).isEmpty();
  }

  private void overwriteFirstHeader(byte fill) throws IOException {
    byte[] content = Files.readAllBytes(getPath());
    Arrays.fill(content, 0, 2 * Integer.BYTES, fill);
    Files.write(getPath(), content);
  }

  private void appendWithFailedSync(byte[] record) {
    SharedLogFile log =
        new SharedLogFile(
            getPath(),
            (_, _, _) -> {
              throw new IOException("sync failed");
            });
    assertThatThrownBy(() -> log.appendRecord(record)).hasMessageContaining("sync failed");
  }

  private SharedLogFile openLog() {
    return new SharedLogFile(
        getPath(),
        (_, position, byteCount) -> durableBytes.set((int) position, (int) position + byteCount));
  }

  private void evictPageCache() throws IOException {
    byte[] content = Files.readAllBytes(getPath());
    for (int index = 0; index < content.length; index++) {
      content[index] = durableBytes.get(index) ? content[index] : 0;
    }
    Files.write(getPath(), content);
  }

  private Path getPath() {
    return directory.resolve("log-0");
  }

  private static byte[] createRecord(int value) {
    byte[] record = new byte[48];
    Arrays.fill(record, (byte) value);
    return record;
  }
}
