package io.ecstream.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobFile;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.server.admin.ModelTransfers;
import io.ecstream.server.tables.TableMemory;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds up the budgets of each role, with the widest job that a heap admits. */
final class MemoryAccountTest {
  /** The live heap of an idle source or sink. */
  private static final long CODE_BYTES = 14 << 20;

  private static final long MAX_PRODUCER_BYTES = 20 << 20;

  /** 100,000 spans, 3 million micro-batches, 250,000 row ranges and 8 MiB of imports. */
  private static final long MAX_ORDER_BYTES = 167L << 20;

  private static final Set<MemoryUse> QUEUES =
      EnumSet.range(MemoryUse.MODEL_TRANSFERS, MemoryUse.RECEIVE_QUEUES);

  @ParameterizedTest
  @CsvSource({"384, 21", "640, 22", "768, 22", "3072, 22", "65536, 22"})
  void allBudgetsOfASinkAtTheirLimitsFitItsHeap(long heapMib, int hashBits) {
    Set<MemoryUse> queues = EnumSet.copyOf(QUEUES);
    queues.removeAll(List.of(MemoryUse.WAITING_REQUESTS, MemoryUse.UNCOMMITTED_REQUESTS));
    for (long tableBytes :
        List.of(0L, TableMemory.computePeakBytes(createWidestLearner(hashBits)))) {
      assertFit(heapMib << 20, tableBytes, queues);
    }
  }

  @ParameterizedTest
  @CsvSource({"384", "768", "3072", "65536"})
  void allBudgetsOfASourceAtTheirLimitsFitItsHeap(long heapMib) {
    Set<MemoryUse> queues = EnumSet.range(MemoryUse.WAITING_REQUESTS, MemoryUse.WAITING_DISPATCHES);
    queues.addAll(
        List.of(MemoryUse.UNSYNCED_RESULTS, MemoryUse.SEND_QUEUES, MemoryUse.RECEIVE_QUEUES));

    assertFit(heapMib << 20, /* tableBytes= */ 0, queues);
  }

  @ParameterizedTest
  @CsvSource({"384, 21, 0", "640, 22, 0", "768, 22, 0", "480, 21, 1", "960, 22, 1", "720, 21, 4"})
  void anIdleSinkCanImportAndExportTheLargestTableThatItsHeapAdmits(
      long heapMib, int hashBits, int challengerCount) {
    List<Challenger> challengers =
        IntStream.range(0, challengerCount)
            .mapToObj(index -> new Challenger("c" + index, OptimizerSettings.DEFAULTS))
            .toList();
    Learner learner =
        new Learner(createWidestLearner(hashBits).getJob().withChallengers(challengers));
    MemoryAccount account = new MemoryAccount(heapMib << 20);
    long weightCount = 1L << hashBits;
    // With the earlier versions and one snapshot.
    account
        .getBudget(MemoryUse.TABLES)
        .addBytes(TableMemory.computeChargedBytes(learner, account) + (32 << 20) + 9 * weightCount);
    MemoryBudget transfers = account.getBudget(MemoryUse.MODEL_TRANSFERS);
    long importBytes = ModelTransfers.estimateImportBytes(2 * Double.BYTES * weightCount);

    assertThat(transfers.tryAddBytes(importBytes)).isTrue();
    assertThat(transfers.tryAddBytes(importBytes)).isFalse();
    transfers.addBytes(-importBytes);
    assertThat(transfers.tryAddBytes(ModelTransfers.estimateExportBytes(weightCount, true)))
        .isTrue();
  }

  @Test
  void aFullAccountLeavesEachQueueItsReserve() {
    MemoryAccount account = new MemoryAccount(MemoryAccount.MIN_HEAP_BYTES);
    account.getBudget(MemoryUse.METADATA).addBytes(MemoryAccount.MIN_HEAP_BYTES);
    MemoryBudget requests = account.getBudget(MemoryUse.WAITING_REQUESTS);

    assertThat(account.getBudget(MemoryUse.PAYLOAD_CACHE).getLimitBytes()).isEqualTo(3 << 20);
    assertThat(requests.tryAddBytes(8 << 20)).isTrue();
    assertThat(requests.tryAddBytes(8 << 20)).isFalse();
    assertThat(requests.getUsedBytes()).isEqualTo(8 << 20);
  }

  /** Fills the queues once beside no other use, and once beside the largest state. */
  private static void assertFit(long heapBytes, long tableBytes, Set<MemoryUse> queues) {
    for (long orderBytes : List.of(0L, MAX_ORDER_BYTES)) {
      for (boolean hasState : List.of(false, true)) {
        MemoryAccount account = new MemoryAccount(heapBytes);
        if (hasState) {
          fillState(account, tableBytes, orderBytes);
        }
        for (MemoryUse use : queues) {
          MemoryBudget budget = account.getBudget(use);
          budget.addBytes(budget.getFreeBytes());
          boolean hasRoom = isChargedAtArrival(use);
          while (hasRoom) {
            hasRoom = budget.tryAddBytes(heapBytes / 1024);
          }
        }

        assertThat(account.getUsedBytes()).isBetween(heapBytes / 16, heapBytes - CODE_BYTES);
      }
    }
  }

  private static boolean isChargedAtArrival(MemoryUse use) {
    return use == MemoryUse.MODEL_TRANSFERS || use == MemoryUse.WAITING_REQUESTS;
  }

  private static void fillState(MemoryAccount account, long tableBytes, long orderBytes) {
    long heapBytes = account.getHeapBytes();
    account.getBudget(MemoryUse.TABLES).addBytes(tableBytes);
    account.getBudget(MemoryUse.METADATA).addBytes(MAX_PRODUCER_BYTES);
    account
        .getBudget(MemoryUse.METADATA)
        .addBytes(
            Math.min(
                orderBytes,
                MemoryAccount.computeOrderAllowance(heapBytes, account.getUsedBytes())));
    account
        .getBudget(MemoryUse.RESULT_INDEX)
        .addBytes(MemoryAccount.computeIndexAllowance(heapBytes, account.getUsedBytes()));
    account.getBudget(MemoryUse.CLIENTS).addBytes(account.computeClientAllowance());
  }

  /** One micro-batch of its 496 terms can select every weight. */
  private static Learner createWidestLearner(int hashBits) {
    String features =
        IntStream.range(0, 31)
            .mapToObj("{name: f%d, hashed: true}"::formatted)
            .collect(Collectors.joining(", "));
    String crosses =
        IntStream.range(0, 31)
            .boxed()
            .flatMap(
                first ->
                    IntStream.range(0, first)
                        .mapToObj(second -> "[f%d, f%d]".formatted(first, second)))
            .collect(Collectors.joining(", "));
    return new Learner(
        JobFile.parseText(
            "{features: [%s], crosses: [%s], hash_bits: %d, batch: {max_events: 16000}}"
                .formatted(features, crosses, hashBits)));
  }
}
