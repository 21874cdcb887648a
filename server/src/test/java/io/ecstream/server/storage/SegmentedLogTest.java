package io.ecstream.server.storage;

import static io.ecstream.server.storage.StorageHarness.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.storage.RecordLog.Read;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentedLogTest {
  private static final long DISK_BYTES = 16 << 20;
  private static final int SEGMENT_BYTES = LogLayout.forPayload(DISK_BYTES).segmentBytes();
  private static final String FIRST_FILE = "payload-0.segment";

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), DISK_BYTES);
  private final StorageHarness harness = new StorageHarness(disk, 1);

  @Test
  void keepsEverySyncedRecordThroughCrashesPowerLossAndFailedWrites() {
    for (long seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SimulatedDisk faultyDisk = new SimulatedDisk(random, DISK_BYTES);
      Map<ByteString, ByteString> appendedValues = new HashMap<>();
      List<StoredRecord> retainedRecords = new ArrayList<>();
      for (int restartCount = 0; restartCount < 8; restartCount++) {
        faultyDisk.setFailureProbabilities(0, 0);
        StorageHarness run = new StorageHarness(faultyDisk, random.nextLong());
        List<StoredRecord> recoveredRecords = run.log.takeRecoveredRecords();
        assertThat(recoveredRecords.stream().map(StoredRecord::getKey))
            .as("seed %d", seed)
            .containsAll(retainedRecords.stream().map(StoredRecord::getKey).toList());
        for (StoredRecord record : recoveredRecords) {
          assertThat(run.read(record).orElseThrow()).isEqualTo(appendedValues.get(record.getKey()));
        }
        // Recovered records count as synced too, even if their append never completed.
        retainedRecords.clear();
        retainedRecords.addAll(recoveredRecords);
        faultyDisk.setFailureProbabilities(0.03, 0.03);
        for (int step = random.nextInt(60); step > 0; step--) {
          ByteString key = ByteString.copyFromUtf8("key-" + appendedValues.size());
          ByteString value =
              createValue(random.nextLong(), random.nextInt(2 << random.nextInt(16)));
          appendedValues.put(key, value);
          run.log.append(key, value, record -> record.ifPresent(retainedRecords::add));
          run.scheduler.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
          while (retainedRecords.size() > 10) {
            run.log.release(retainedRecords.remove(random.nextInt(retainedRecords.size())));
          }
        }
        run.process.crash();
        if (random.nextBoolean()) {
          faultyDisk.losePower();
        }
      }
    }
  }

  @Test
  void losesAtMostOneRecordToAnyFlippedBit() throws IOException {
    // More appends than concurrent writes, so that records share a write.
    List<StoredRecord> records = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      harness.log.append(
          ByteString.copyFromUtf8("key-" + i),
          createValue(i, 30),
          record -> records.add(record.orElseThrow()));
    }
    harness.scheduler.runFor(Duration.ofMillis(50));
    harness.process.crash();
    int damagingFlipCount = 0;
    for (String fileName : disk.listFiles()) {
      if (!fileName.startsWith("payload")) {
        continue;
      }
      ByteString content = disk.read(fileName, 0, (int) disk.getFileBytes(fileName));
      int intactCount = SegmentFormat.scanSegment(fileName, content).size();
      for (int index = 0; index < Math.min(content.size(), 3 * Disk.BLOCK_BYTES); index++) {
        byte[] bytes = content.toByteArray();
        bytes[index] ^= (byte) (1 << (index % 8));
        int count = SegmentFormat.scanSegment(fileName, ByteString.copyFrom(bytes)).size();
        assertThat(count).isBetween(intactCount - (index < Disk.BLOCK_BYTES ? 0 : 1), intactCount);
        damagingFlipCount += intactCount - count;
      }
    }
    int headerAndValueBytes = 20 + 30;
    assertThat(damagingFlipCount)
        .isEqualTo(
            records.stream()
                .mapToInt(record -> headerAndValueBytes + record.getKey().size())
                .sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13, 500})
  void countsADamagedRecordThatAStartFinds(int byteIndex) throws IOException {
    harness.append("first", createValue(1, 1000));
    harness.append("second", createValue(2, 1000));
    assertThat(countFailures(new StorageHarness(disk.copySyncedContent(), 2))).isZero();
    disk.flipBit(FIRST_FILE, Byte.SIZE * (Disk.BLOCK_BYTES + byteIndex));

    StorageHarness restarted = new StorageHarness(disk, 2);

    assertThat(restarted.takeRecoveredKeys()).containsExactly("second");
    assertThat(countFailures(restarted)).isEqualTo(1);
  }

  @Test
  void findsButDoesNotCountADamagedLastWrite() throws IOException {
    harness.append("first", createValue(1, 1000));
    harness.append("second", createValue(2, 1000));
    disk.flipBit(FIRST_FILE, Byte.SIZE * (2 * Disk.BLOCK_BYTES + 500));
    ByteString content = disk.read(FIRST_FILE, 0, 3 * Disk.BLOCK_BYTES);
    List<SegmentFormat.Frame> frames = SegmentFormat.scanSegment(FIRST_FILE, content);

    assertThat(SegmentDamage.findDamage(content, frames, frames.getFirst().generation()))
        .contains(new SegmentDamage(2 * Disk.BLOCK_BYTES, /* wasSynced= */ false));
    assertThat(countFailures(new StorageHarness(disk, 2))).isZero();
  }

  @Test
  void recoversTheRecordsOfASegmentWhoseHeadersAreBothDamaged() throws IOException {
    harness.append("key", createValue(1, 1000));
    disk.flipBit(FIRST_FILE, 0);
    disk.flipBit(FIRST_FILE, Byte.SIZE * Disk.BLOCK_BYTES / 2);
    assertThat(new StorageHarness(disk, 2).takeRecoveredKeys()).containsExactly("key");
  }

  @Test
  void readsAdjacentRecordsWithOneOperation() {
    List<StoredRecord> records = appendThreeRecords();
    List<Long> completionTimes = new ArrayList<>();

    harness.log.readAll(
        records.stream()
            .map(
                record -> new Read(record, _ -> completionTimes.add(harness.process.getNanoTime())))
            .toList());
    harness.scheduler.runFor(Duration.ofMillis(50));

    assertThat(completionTimes).hasSize(3).containsOnly(completionTimes.getFirst());
  }

  @Test
  void readsTheRecordsBesideADamagedOne() throws IOException {
    List<StoredRecord> records = appendThreeRecords();
    disk.flipBit(FIRST_FILE, Byte.SIZE * (2 * Disk.BLOCK_BYTES + 500));
    Map<StoredRecord, Optional<ByteString>> values = new HashMap<>();

    harness.log.readAll(
        records.stream()
            .map(record -> new Read(record, value -> values.put(record, value)))
            .toList());
    harness.scheduler.runFor(Duration.ofMillis(50));

    assertThat(records.stream().map(values::get))
        .containsExactly(
            Optional.of(createValue(0, 1000)), Optional.empty(), Optional.of(createValue(2, 1000)));
  }

  private List<StoredRecord> appendThreeRecords() {
    return IntStream.range(0, 3)
        .mapToObj(index -> harness.append("key-" + index, createValue(index, 1000)))
        .toList();
  }

  @Test
  void exportsWhetherTheDiskIsFull() {
    Gauge gauge =
        harness
            .process
            .getMeterRegistry()
            .get("ecstream.storage.full")
            .tag("log", "payload")
            .gauge();
    assertThat(gauge.value()).isZero();
    fillLog(harness.log);
    assertThat(gauge.value()).isEqualTo(1);
  }

  @Test
  void reportsDamageOnRead() throws IOException {
    StoredRecord record = harness.append("key", createValue(1, 1000));
    disk.flipBit(FIRST_FILE, Byte.SIZE * (Disk.BLOCK_BYTES + 500));
    assertThat(harness.read(record)).isEmpty();
  }

  @Test
  void neverRecoversARecordFromInsideAValue() throws IOException {
    harness.append("inner", createValue(1, 100));
    // The worst case: an aligned, valid record of the same generation.
    ByteString innerBlock = disk.read(FIRST_FILE, Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
    harness.append("wrap", innerBlock);
    disk.flipBit(FIRST_FILE, Byte.SIZE * 2 * Disk.BLOCK_BYTES);
    assertThat(new StorageHarness(disk, 2).takeRecoveredKeys()).containsExactly("inner");
  }

  @Test
  void forgetsTheOldRecordsOfARecycledSegment() {
    List<StoredRecord> oldRecords =
        IntStream.range(0, 3).mapToObj(i -> harness.append("old", createValue(i, 100))).toList();
    harness.append("large", createValue(3, SEGMENT_BYTES));
    oldRecords.forEach(harness.log::release);
    harness.append("new", createValue(4, 100));
    assertThat(new StorageHarness(disk, 2).takeRecoveredKeys())
        .containsExactlyInAnyOrder("large", "new");
  }

  @Test
  void recyclesWithoutCreatingFilesWhileOneRecordIsPinned() {
    StoredRecord pinnedRecord = harness.append("pinned", createValue(0, 100));
    Deque<StoredRecord> window = new ArrayDeque<>();
    List<String> warmFileNames = List.of();
    for (int i = 0; i < 3000; i++) {
      window.add(harness.append("key", createValue(i, 5000)));
      if (window.size() > 20) {
        harness.log.release(window.remove());
      }
      if (i == 1500) {
        warmFileNames = disk.listFiles();
      }
    }
    assertThat(disk.listFiles()).isEqualTo(warmFileNames).hasSizeLessThan(16);
    assertThat(harness.read(pinnedRecord)).contains(createValue(0, 100));
  }

  @Test
  void completesAReadWhoseRecordIsReleasedMeanwhile() {
    for (int i = 0; i < 50; i++) {
      ByteString value = createValue(i, SEGMENT_BYTES);
      StoredRecord record = harness.append("key", value);
      List<Optional<ByteString>> results = new ArrayList<>();
      harness.log.read(record, results::add);
      harness.log.release(record);
      harness.log.release(harness.append("next", createValue(-i, SEGMENT_BYTES)));
      harness.scheduler.runFor(Duration.ofMillis(10));
      assertThat(results).containsExactly(Optional.of(value));
    }
  }

  @Test
  void deletesSurplusSegmentsSlowly() {
    harness.scheduler.runFor(Duration.ofSeconds(2));
    long idleBytes = disk.getUsedBytes();
    IntStream.range(0, 100)
        .mapToObj(i -> harness.append("key", createValue(i, SEGMENT_BYTES / 2)))
        .toList()
        .forEach(harness.log::release);
    int peakFileCount = disk.listFiles().size();
    harness.scheduler.runFor(Duration.ofNanos(SegmentPool.SURPLUS_TIMEOUT_NANOS).plusSeconds(1));
    assertThat(peakFileCount - disk.listFiles().size()).isBetween(1, 6);
    harness.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(disk.getUsedBytes()).isLessThanOrEqualTo(idleBytes + SEGMENT_BYTES);
  }

  @Test
  void retiresASegmentWhoseSyncFailed() throws IOException {
    StoredRecord earlierRecord = harness.append("earlier", createValue(1, 100));
    disk.setFailureProbabilities(0, 1);
    assertThat(harness.tryAppend(harness.log, "failed", createValue(2, 100))).isEmpty();
    assertThat(harness.log.isWritable()).isFalse();
    disk.setFailureProbabilities(0, 0);
    harness.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(harness.log.isWritable()).isTrue();

    ByteString content = disk.read(FIRST_FILE, 0, (int) disk.getFileBytes(FIRST_FILE));
    harness.append("later", createValue(3, 100));
    assertThat(disk.read(FIRST_FILE, 0, (int) disk.getFileBytes(FIRST_FILE))).isEqualTo(content);
    assertThat(harness.read(earlierRecord)).contains(createValue(1, 100));
    harness.log.release(earlierRecord);
    harness.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(disk.listFiles()).doesNotContain(FIRST_FILE);
  }

  @Test
  void leavesAReserveForResultsAndHistoryAndResumesWhenSpaceIsFreed() {
    disk.setForeignBytes(DISK_BYTES * 3 / 4);
    fillLog(harness.log);
    assertThat(harness.log.isWritable()).isFalse();
    assertThat(fillLog(harness.storage.resultLog())).hasSizeGreaterThan(100);
    assertThat(disk.getUsableBytes()).isPositive();
    assertThat(harness.tryAppend(harness.storage.historyLog(), "key", createValue(1, 100)))
        .isPresent();

    disk.setForeignBytes(0);
    harness.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(harness.log.isWritable()).isTrue();
    harness.append("key", createValue(1, 10_000));
  }

  @Test
  void reusesReleasedSpaceOnAFullDisk() {
    disk.setForeignBytes(DISK_BYTES * 3 / 4);
    List<StoredRecord> records = fillLog(harness.log);
    disk.setForeignBytes(DISK_BYTES);
    records.forEach(harness.log::release);
    assertThat(harness.log.isWritable()).isTrue();
    harness.append("key", createValue(1, 10_000));
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    ByteBuffer header =
        ByteBuffer.wrap(SegmentFormat.encodeHeaderBlock(1).toByteArray())
            .order(ByteOrder.LITTLE_ENDIAN);
    CRC32C checksum = new CRC32C();
    checksum.update(header.putInt(8, 2).array(), 0, 20);
    header.putInt(20, (int) checksum.getValue());
    disk.createFile(FIRST_FILE);
    disk.write(FIRST_FILE, 0, List.of(ByteString.copyFrom(header)));
    assertThatThrownBy(() -> new StorageHarness(disk, 2))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(FIRST_FILE + " has segment format version 2");
  }

  private static double countFailures(StorageHarness started) {
    return started
        .process
        .getMeterRegistry()
        .counter("ecstream.storage.failures", "log", "payload")
        .count();
  }

  private List<StoredRecord> fillLog(RecordLog log) {
    List<StoredRecord> records = new ArrayList<>();
    while (true) {
      Optional<StoredRecord> record = harness.tryAppend(log, "key", createValue(1, 10_000));
      if (record.isEmpty()) {
        return records;
      }
      records.add(record.get());
    }
  }
}
