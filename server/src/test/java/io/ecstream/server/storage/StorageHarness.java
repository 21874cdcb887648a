package io.ecstream.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Runs a {@link NodeStorage} on simulated time, with blocking calls for tests. */
final class StorageHarness {
  private static final String NODE_ID = "source-0";
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  final Scheduler scheduler = new Scheduler();
  final NodeStorage storage;
  final RecordLog log;
  final SimulatedProcess process;

  /** Runs on a simulated disk, whose operations a crash interrupts. */
  StorageHarness(SimulatedDisk disk, long seed) {
    this(disk, disk, seed);
  }

  /** Runs on real files. */
  StorageHarness(FileDisk disk, long seed) {
    this(disk, new SimulatedDisk(new SplittableRandom(seed), 0), seed);
  }

  private StorageHarness(Disk disk, SimulatedDisk crashingDisk, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, random);
    process =
        new SimulatedProcess(
            NODE_ID, scheduler, random, network.getEndpoint(NODE_ID), crashingDisk);
    storage = NodeStorage.open(process, disk);
    log = storage.payloadLog();
    process.startPolling(
        () -> {
          storage.poll();
          return POLL_INTERVAL_NANOS;
        });
  }

  static ByteString createValue(long seed, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  Optional<StoredRecord> tryAppend(RecordLog targetLog, String key, ByteString value) {
    return awaitCompletion(
        completion -> targetLog.append(ByteString.copyFromUtf8(key), value, completion));
  }

  StoredRecord append(String key, ByteString value) {
    return tryAppend(log, key, value).orElseThrow();
  }

  Optional<ByteString> read(StoredRecord record) {
    return awaitCompletion(completion -> log.read(record, completion));
  }

  List<String> takeRecoveredKeys() {
    return log.takeRecoveredRecords().stream()
        .map(record -> record.getKey().toStringUtf8())
        .toList();
  }

  private <T> T awaitCompletion(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(results).as("completions inside the call").isEmpty();
    assertThat(scheduler.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(1))).isTrue();
    return results.getFirst();
  }
}
