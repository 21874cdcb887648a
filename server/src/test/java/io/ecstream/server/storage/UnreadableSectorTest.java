package io.ecstream.server.storage;

import static io.ecstream.server.storage.StorageHarness.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnreadableSectorTest {
  private static final long DISK_BYTES = 16 << 20;
  private static final int SEGMENT_BYTES = LogLayout.forPayload(DISK_BYTES).segmentBytes();
  private static final String FIRST_FILE = "payload-0.segment";

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), DISK_BYTES);
  private final StorageHarness harness = new StorageHarness(disk, 1);

  /** In blocks 1, 2 and 3 of the first file. Block 0 is its header. */
  private final List<StoredRecord> records =
      Stream.of("a", "b", "c").map(key -> harness.append(key, createValue(1, 100))).toList();

  @ParameterizedTest
  @CsvSource({"0, abc", "1, bc", "2, ac", "3, ab"})
  void recoversEveryRecordOutsideAnUnreadableBlock(int blockIndex, String expectedKeys)
      throws IOException {
    disk.markSectorUnreadable(FIRST_FILE, blockIndex * Disk.BLOCK_BYTES);
    assertThat(String.join("", new StorageHarness(disk, 2).takeRecoveredKeys()))
        .isEqualTo(expectedKeys);
  }

  @Test
  void neitherReusesNorDeletesAFileThatWasUnreadableAtStartUp() {
    disk.setReadFailureProbability(1);
    StorageHarness restarted = new StorageHarness(disk, 2);
    assertThat(restarted.takeRecoveredKeys()).isEmpty();
    disk.setReadFailureProbability(0);
    for (int index = 0; index < 5; index++) {
      restarted.append("new", createValue(index, SEGMENT_BYTES));
    }
    restarted.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(new StorageHarness(disk, 3).takeRecoveredKeys()).contains("a", "b", "c");
  }

  @Test
  void deletesASegmentWithAFailedReadAfterItsLastRelease() throws IOException {
    harness.append("next", createValue(2, SEGMENT_BYTES));
    disk.markSectorUnreadable(FIRST_FILE, Disk.BLOCK_BYTES);
    assertThat(harness.read(records.getFirst())).isEmpty();
    assertThat(harness.read(records.getLast())).isPresent();
    records.forEach(harness.log::release);
    harness.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(disk.listFiles()).doesNotContain(FIRST_FILE);
  }
}
