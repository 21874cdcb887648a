package io.ecstream.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightTableTest {
  private static final int SIZE = 1 << 10;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyVersionKeepsItsEntriesThroughLaterUpdatesBranchesAndCopies() {
    List<WeightTable> tables = new ArrayList<>(List.of(WeightTable.createEmpty(SIZE)));
    List<long[]> expectedEntries = new ArrayList<>(List.of(new long[SIZE + 1]));
    for (int step = 0; step < 500; step++) {
      int baseIndex = random.nextInt(10) == 0 ? random.nextInt(tables.size()) : tables.size() - 1;
      long[] entries = expectedEntries.get(baseIndex).clone();
      WeightTable base = tables.get(baseIndex);
      tables.add(updateRandomly(random.nextInt(20) == 0 ? base.detach() : base, entries));
      expectedEntries.add(entries);

      int readIndex = random.nextInt(tables.size());
      assertThat(tables.get(readIndex).copyEntries()).isEqualTo(expectedEntries.get(readIndex));
    }
    for (int index = 0; index < tables.size(); index++) {
      WeightTable decoded =
          TableSnapshot.decodeTable(TableSnapshot.encodeTable(tables.get(index)), true);
      assertThat(decoded.copyEntries()).isEqualTo(expectedEntries.get(index));
      assertThat(decoded.getReference()).isEqualTo(tables.get(index).getReference());
    }
  }

  @Test
  void readersGetTheirOwnVersionsWhileAnotherThreadUpdates() throws Exception {
    List<WeightTable> tables = new CopyOnWriteArrayList<>(List.of(WeightTable.createEmpty(SIZE)));
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      Runnable reader =
          () -> {
            for (int index = 0; index < 3000; index++) {
              WeightTable table = tables.get(Math.max(0, tables.size() - 1 - index % 30));
              assertThat(TableSnapshot.computeReference(TableSnapshot.encodeTable(table)))
                  .isEqualTo(table.getReference());
            }
          };
      List<Future<?>> readers = List.of(executor.submit(reader), executor.submit(reader));
      while (tables.size() < 5000 && !readers.stream().allMatch(Future::isDone)) {
        tables.add(updateRandomly(tables.getLast(), new long[SIZE]));
      }
      for (Future<?> result : readers) {
        result.get();
      }
    }
  }

  @Test
  void theChangesSinceAnEarlierVersionLeadToTheSameTable() {
    WeightTable base = WeightTable.createEmpty(SIZE);
    for (int step = 0; step < 100; step++) {
      base = updateRandomly(base, new long[SIZE]);
    }
    WeightTable later = updateRandomly(updateRandomly(base, new long[SIZE]), new long[SIZE]);
    WeightTable copy = TableSnapshot.decodeTable(TableSnapshot.encodeTable(base), false);

    WeightTable applied =
        copy.applyEncodedChanges(Objects.requireNonNull(later.encodeChangesSince(base)));

    assertThat(applied.getReference()).isEqualTo(later.getReference());
    assertThat(applied.copyEntries()).isEqualTo(later.copyEntries());
    assertThat(base.encodeChangesSince(later)).isNull();
    assertThat(later.encodeChangesSince(copy)).isNull();
  }

  @Test
  void anArrayThatNothingReadsRetainsNoOldChanges() {
    WeightTable table = updateRandomly(WeightTable.createEmpty(SIZE), new long[SIZE]);
    TableChanges changes = new TableChanges(new int[1 << 16], new long[1 << 16]);
    WeakReference<TableChanges> firstChanges = new WeakReference<>(changes);
    for (int step = 0; step < 64; step++) {
      table = table.applyChanges(changes, table.getReference());
      changes = new TableChanges(new int[1 << 16], new long[1 << 16]);
    }
    System.gc();

    assertThat(firstChanges.get()).isNull();
    assertThat(TableSnapshot.computeReference(TableSnapshot.encodeTable(table)))
        .isEqualTo(table.getReference());
  }

  /** The id is part of the stored format. */
  @Test
  void encodesLongGapsWithAFixedIdAndRefusesATruncatedSnapshot() {
    WeightTable table =
        WeightTable.createEmpty(1 << 22)
            .updateEntries(
                editor ->
                    IntStream.of(0, 129, 20_000, (1 << 22) - 1)
                        .forEach(index -> editor.setEntry(index, index + 1L)));
    ByteBuffer snapshot = TableSnapshot.encodeTable(table);

    assertThat(snapshot.remaining()).isEqualTo(4 + 4 * 8 + 1 + 2 + 3 + 4);
    assertThat(TableSnapshot.computeReference(snapshot))
        .isEqualTo(table.getReference())
        .isEqualTo(new TableReference(0xE0602747D2CC41FDL, 1 << 22, 4));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TableSnapshot.computeReference(snapshot.limit(snapshot.limit() - 1)))
        .withMessageContaining("truncated");
  }

  /** Makes the same changes, among them erasures, to {@code entries}. */
  private WeightTable updateRandomly(WeightTable table, long[] entries) {
    return table.updateEntries(
        editor -> {
          if (random.nextInt(5) == 0) {
            int firstBlock = random.nextInt(SIZE / TableEditor.BLOCK_SIZE - 8);
            editor.eraseBlocks(firstBlock, firstBlock + 8);
            Arrays.fill(
                entries,
                firstBlock * TableEditor.BLOCK_SIZE,
                (firstBlock + 8) * TableEditor.BLOCK_SIZE,
                0);
          }
          for (int count = random.nextInt(1, 20); count > 0; count--) {
            int index = random.nextInt(SIZE);
            entries[index] = random.nextInt(4) == 0 ? 0 : random.nextLong();
            editor.setEntry(index, entries[index]);
          }
        });
  }
}
