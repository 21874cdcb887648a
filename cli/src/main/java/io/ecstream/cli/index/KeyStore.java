package io.ecstream.cli.index;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A log-structured merge tree of {@link KeyEntry} records, which several processes use under one
 * lock. The heap holds only the entries of the log.
 *
 * <p>New entries are appended to {@code log-N}. A full log is merged with the newest runs into the
 * {@link SortedRun} {@code run-FIRST-N}, which replaces the files of the generations FIRST to N.
 * Each run is more than twice as large as the next, so a lookup reads a logarithmic number of them.
 */
final class KeyStore implements AutoCloseable {
  private record RunName(long firstGeneration, long lastGeneration) {
    String formatName() {
      return "run-" + firstGeneration + "-" + lastGeneration;
    }
  }

  /** Every process loads the log at its start. */
  private static final int MAX_LOG_ENTRIES = 1 << 16;

  private static final Pattern RUN_NAME = Pattern.compile("run-(\\d+)-(\\d+)");

  private final Path directory;
  private final List<SortedRun> runs = new ArrayList<>();
  private List<RunName> runNames = List.of();

  // Closed when the runs change, and by close.
  @SuppressWarnings("MustBeClosedChecker")
  private Arena arena = Arena.ofShared();

  private long generation;
  private SharedLogFile log;
  private EntryTable table = new EntryTable();
  private int syncedCount;

  KeyStore(Path directory) {
    this.directory = directory;
    log = new SharedLogFile(directory.resolve("log-0"));
  }

  /** Reads the changes of other processes. Call this after each acquisition of the lock. */
  @SuppressWarnings("MustBeClosedChecker") // See the field arena.
  void loadChanges() throws IOException {
    List<RunName> currentNames = listRuns();
    // Entries that an exception left unsynced are discarded.
    if (!currentNames.equals(runNames) || syncedCount < table.countEntries()) {
      arena.close();
      arena = Arena.ofShared();
      runs.clear();
      for (RunName name : currentNames) {
        runs.add(SortedRun.mapFile(directory.resolve(name.formatName()), arena));
      }
      runNames = currentNames;
      generation = runNames.isEmpty() ? 0 : runNames.getLast().lastGeneration() + 1;
      log = new SharedLogFile(directory.resolve("log-" + generation));
      table = new EntryTable();
    }
    for (byte[] record : log.readNewRecords()) {
      ByteBuffer entries = ByteBuffer.wrap(record);
      for (int index = 0; index < record.length / KeyEntry.BYTES; index++) {
        table.addEntry(KeyEntry.readEntry(entries, index));
      }
    }
    syncedCount = table.countEntries();
  }

  /** Adds the entries with {@code key} to {@code matches}. */
  void findEntries(EventKey key, List<KeyEntry> matches) {
    for (SortedRun run : runs) {
      run.findEntries(key, matches);
    }
    table.findEntries(key, matches);
  }

  /** Call {@link #syncEntries} before the lock is released. */
  void addEntry(KeyEntry entry) {
    table.addEntry(entry);
  }

  /** Makes the added entries durable. A merge drops those that fail {@code isRetained}. */
  void syncEntries(Predicate<KeyEntry> isRetained) throws IOException {
    if (table.countEntries() >= MAX_LOG_ENTRIES) {
      mergeLog(isRetained);
    } else if (syncedCount < table.countEntries()) {
      log.appendRecord(table.copyEntries(syncedCount));
      syncedCount = table.countEntries();
    }
  }

  private void mergeLog(Predicate<KeyEntry> isRetained) throws IOException {
    List<SortedRun> sources = new ArrayList<>(List.of(table.sortEntries()));
    long entryCount = table.countEntries();
    long firstGeneration = generation;
    for (int index = runs.size() - 1;
        index >= 0 && runs.get(index).entryCount() <= 2 * entryCount;
        index--) {
      sources.add(runs.get(index));
      entryCount += runs.get(index).entryCount();
      firstGeneration = runNames.get(index).firstGeneration();
    }
    Path temporaryFile = directory.resolve("run-incomplete");
    Files.deleteIfExists(temporaryFile);
    SortedRun.mergeRuns(sources, isRetained, temporaryFile);
    Files.move(
        temporaryFile,
        directory.resolve(new RunName(firstGeneration, generation).formatName()),
        StandardCopyOption.ATOMIC_MOVE);
    FileSync.syncPath(directory);
    loadChanges();
    List<String> currentNames = runNames.stream().map(RunName::formatName).toList();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "{run,log}-*")) {
      for (Path file : files) {
        if (!currentNames.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }

  /** Returns the runs that no other has replaced, oldest first. */
  private List<RunName> listRuns() throws IOException {
    List<RunName> names = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher matcher = RUN_NAME.matcher(file.getFileName().toString());
        if (matcher.matches()) {
          names.add(
              new RunName(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))));
        }
      }
    }
    names.sort(
        Comparator.comparingLong(RunName::firstGeneration)
            .thenComparingLong(name -> -name.lastGeneration()));
    List<RunName> currentNames = new ArrayList<>();
    long nextGeneration = 0;
    for (RunName name : names) {
      if (name.firstGeneration() > nextGeneration) {
        throw KeyIndex.createDamageException(directory);
      }
      if (name.firstGeneration() == nextGeneration) {
        currentNames.add(name);
        nextGeneration = name.lastGeneration() + 1;
      }
    }
    return currentNames;
  }

  @Override
  public void close() {
    arena.close();
  }
}
