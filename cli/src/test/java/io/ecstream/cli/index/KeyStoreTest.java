package io.ecstream.cli.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyStoreTest {
  @TempDir Path directory;

  @Test
  void findsEveryEntryThatEitherOfTwoInstancesHasAdded() throws IOException {
    Random random = new Random(1);
    int rowCount = 0;
    try (KeyStore first = new KeyStore(directory);
        KeyStore second = new KeyStore(directory)) {
      while (rowCount < 1_200_000) {
        int endRow = rowCount + 1 + random.nextInt(50_000);
        addRows(random.nextBoolean() ? first : second, rowCount, endRow);
        rowCount = endRow;
      }
      first.loadChanges();
      for (int row = 0; row < rowCount + 1000; row++) {
        List<KeyEntry> expected = row < rowCount ? List.of(createEntry(row)) : List.of();
        if (!findRow(first, row).equals(expected)) {
          assertThat(findRow(first, row)).isEqualTo(expected);
        }
      }
    }
    assertThat(listFiles()).hasSizeLessThanOrEqualTo(5);
    assertThat(listFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(24L * rowCount, 24L * rowCount + 1000);
  }

  @Test
  void findsAKeyThatMostEntriesShare() throws IOException {
    EventKey key = createEntry(0).key();
    try (KeyStore store = new KeyStore(directory)) {
      for (int reservation = 2; reservation <= 3000; reservation++) {
        store.addEntry(new KeyEntry(key, 0, reservation, 0));
      }
      store.syncEntries(_ -> true);
      addRows(store, 0, 70_000);
      assertThat(findRow(store, 0)).hasSize(3000);
      for (int row = 1; row < 70_000; row++) {
        assertThat(findRow(store, row)).hasSize(1);
      }
    }
  }

  @Test
  void dropsTheEntriesThatAMergeDoesNotRetain() throws IOException {
    try (KeyStore store = new KeyStore(directory)) {
      for (int row = 0; row < 70_000; row++) {
        store.addEntry(createEntry(row));
      }
      store.syncEntries(entry -> entry.row() < 10);
      assertThat(findRow(store, 9)).hasSize(1);
      assertThat(directory.resolve("run-0-0")).hasSize(240);
    }
  }

  @Test
  void ignoresTheFilesThatACrashDuringAMergeLeaves() throws IOException {
    try (KeyStore store = new KeyStore(directory)) {
      addRows(store, 0, 70_000);
      addRows(store, 70_000, 70_010);
      byte[] run = Files.readAllBytes(directory.resolve("run-0-0"));
      byte[] log = Files.readAllBytes(directory.resolve("log-1"));
      addRows(store, 70_010, 140_000);
      Files.write(directory.resolve("run-0-0"), run);
      Files.write(directory.resolve("log-1"), log);
      Files.writeString(directory.resolve("run-incomplete"), "abc");
    }
    try (KeyStore store = new KeyStore(directory)) {
      store.loadChanges();
      assertThat(List.of(0, 70_005)).allSatisfy(row -> assertThat(findRow(store, row)).hasSize(1));
      addRows(store, 140_000, 210_000);
    }
    assertThat(listFiles()).hasSize(1);
  }

  @Test
  void replacesAnIncompleteLastRecordAndRefusesADamagedEarlierOne() throws IOException {
    Path log = directory.resolve("log-0");
    try (KeyStore store = new KeyStore(directory)) {
      addRows(store, 0, 10);
    }
    byte[] record = Files.readAllBytes(log);
    for (byte[] suffix : List.of(Arrays.copyOf(record, 100), new byte[300])) {
      Files.write(log, record);
      Files.write(log, suffix, StandardOpenOption.APPEND);
      try (KeyStore writer = new KeyStore(directory);
          KeyStore reader = new KeyStore(directory)) {
        addRows(writer, 10, 12);
        reader.loadChanges();
        assertThat(List.of(0, 11)).allSatisfy(row -> assertThat(findRow(reader, row)).hasSize(1));
      }
    }
    byte[] damaged = Files.readAllBytes(log);
    damaged[20] ^= 1;
    Files.write(log, damaged);
    try (KeyStore store = new KeyStore(directory)) {
      assertThatThrownBy(store::loadChanges).hasMessageContaining("is damaged");
    }
  }

  private static void addRows(KeyStore store, int startRow, int endRow) throws IOException {
    store.loadChanges();
    for (int row = startRow; row < endRow; row++) {
      store.addEntry(createEntry(row));
    }
    store.syncEntries(_ -> true);
  }

  private static List<KeyEntry> findRow(KeyStore store, int row) {
    List<KeyEntry> entries = new ArrayList<>();
    store.findEntries(createEntry(row).key(), entries);
    return entries;
  }

  private static KeyEntry createEntry(int row) {
    return new KeyEntry(EventKey.hashFields("s", Integer.toString(row), 1), -row, 1, row);
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
