package io.ecstream.cli.index;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ecstream.files.FileSync;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The directory of an index: its reservations, its keys and its locks. Byte 0 of the file {@code
 * lock} excludes other processes from the index, and byte N is locked while the process of
 * reservation N runs. Except for {@link #close}, call every method within {@link #callLocked}.
 */
final class KeyIndex implements Closeable {
  interface LockedCall<T> {
    T call() throws IOException, InterruptedException;
  }

  interface LockedAction {
    void run() throws IOException, InterruptedException;
  }

  /** A file lock does not exclude the threads of one process. */
  private static final ReentrantLock PROCESS_LOCK = new ReentrantLock();

  private static final long LOCK_NOTE_DELAY_SECONDS = 10;

  final KeyStore keys;

  private final Path directory;
  private final Consumer<String> noteListener;
  private final FileChannel lockChannel;
  private final SharedLogFile reservationLog;
  private final List<Reservation> reservations = new ArrayList<>();
  private final ListMultimap<String, Integer> numbersByProducer = ArrayListMultimap.create();

  /** Those of all reservations, as of the last acquisition of the lock. */
  IdSpellings spellings = IdSpellings.NONE;

  KeyIndex(Path directory, Consumer<String> noteListener) throws IOException {
    this.noteListener = noteListener;
    this.directory = directory;
    try {
      FileSync.createDirectories(directory.toAbsolutePath());
      lockChannel =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (FileSystemException e) {
      throw new IOException(
          "cannot write the index of event keys in %s. Nothing was sent. Pass a writable, persistent --index-directory"
              .formatted(directory),
          e);
    }
    reservationLog = new SharedLogFile(directory.resolve("reservations"));
    keys = new KeyStore(directory);
  }

  static IOException createDamageException(Path path) {
    return new IOException(
        path
            + " is damaged or has an unknown format. Delete its index directory while no produce runs, and run produce on each input again to index it");
  }

  void runLocked(LockedAction action) throws IOException, InterruptedException {
    callLocked(
        () -> {
          action.run();
          return true;
        });
  }

  <T> T callLocked(LockedCall<T> call) throws IOException, InterruptedException {
    PROCESS_LOCK.lockInterruptibly();
    try (FileLock _ = acquireLock()) {
      for (byte[] record : reservationLog.readNewRecords()) {
        if (record[0] != Reservation.FORMAT_VERSION) {
          throw createDamageException(directory);
        }
        putReservation(Reservation.parseRecord(record));
      }
      keys.loadChanges();
      return call.call();
    } finally {
      PROCESS_LOCK.unlock();
    }
  }

  /** The holder may be in the middle of a write, so no timeout ends the wait. */
  private FileLock acquireLock() throws IOException {
    FileLock lock = lockChannel.tryLock(0, 1, /* shared= */ false);
    if (lock != null) {
      return lock;
    }
    String note =
        "note: waiting for another produce, which has locked %s for over %d s. If that process is suspended, resume or end it; 'lslocks' shows its id"
            .formatted(directory.resolve("lock"), LOCK_NOTE_DELAY_SECONDS);
    Future<?> noteTask =
        CompletableFuture.runAsync(
            () -> noteListener.accept(note),
            CompletableFuture.delayedExecutor(LOCK_NOTE_DELAY_SECONDS, TimeUnit.SECONDS));
    try {
      return lockChannel.lock(0, 1, /* shared= */ false);
    } finally {
      noteTask.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  Reservation getReservation(int number) {
    return reservations.get(number - 1);
  }

  /** Returns the reservations of {@code producerId}, oldest first. */
  List<Reservation> listReservations(String producerId) {
    return numbersByProducer.get(producerId).stream().map(this::getReservation).toList();
  }

  /** Returns a new reservation, which is running until this index is closed. */
  Reservation createReservation(String producerId, long token, int parent, long startRow)
      throws IOException {
    int number = reservations.size() + 1;
    if (number > KeyEntry.MAX_RESERVATION) {
      throw new IOException(
          "the index in %s has recorded %d runs, which is its limit. Pass another --index-directory"
              .formatted(directory, KeyEntry.MAX_RESERVATION));
    }
    Reservation reservation =
        new Reservation(
            number, producerId, token, parent, startRow, Long.MAX_VALUE, false, KeyForm.UNKNOWN);
    storeReservation(reservation);
    var _ = lockChannel.lock(number, 1, /* shared= */ false);
    return reservation;
  }

  /** Adds or replaces {@code reservation}, durably. */
  void storeReservation(Reservation reservation) throws IOException {
    if (reservation.number() > reservations.size()
        || !reservation.equals(getReservation(reservation.number()))) {
      reservationLog.appendRecord(reservation.encodeRecord());
      putReservation(reservation);
    }
  }

  /** Returns whether the process of {@code reservation} may still send its rows. */
  boolean isRunning(Reservation reservation) throws IOException {
    if (reservation.isSettled()) {
      return false;
    }
    try (FileLock lock = lockChannel.tryLock(reservation.number(), 1, /* shared= */ false)) {
      return lock == null;
    } catch (OverlappingFileLockException _) {
      return true;
    }
  }

  /** Returns the newest reservation of {@code producerId} that has {@code token}. */
  @Nullable Reservation findReservation(String producerId, long token) {
    return listReservations(producerId).reversed().stream()
        .filter(reservation -> reservation.token() == token)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the end of the committed rows of each reservation that has some, by its number. The
   * cursor's token names the last of these, and each names the one before it. Returns null if they
   * do not cover every committed row, as after a run on another machine. The result also has their
   * supplements.
   */
  @Nullable Map<Integer, Long> findCommittedEnds(String producerId, InputProgress progress) {
    Map<Integer, Long> endsByNumber = new HashMap<>();
    Reservation reservation = findReservation(producerId, progress.token());
    for (long endRow = progress.rowCount(); endRow > 0; ) {
      if (reservation == null || reservation.endRow() < endRow) {
        return null;
      }
      endsByNumber.put(reservation.number(), endRow);
      endRow = Math.min(endRow, reservation.startRow());
      reservation = reservation.parent() == 0 ? null : getReservation(reservation.parent());
    }
    for (Reservation supplement : listReservations(producerId)) {
      Long parentEnd = supplement.isSupplement() ? endsByNumber.get(supplement.parent()) : null;
      if (parentEnd != null) {
        endsByNumber.put(supplement.number(), Math.min(parentEnd, supplement.endRow()));
      }
    }
    return endsByNumber;
  }

  /** Returns whether each committed row is in a reservation whose form passes {@code isUsable}. */
  boolean hasCommittedRows(String producerId, InputProgress progress, Predicate<KeyForm> isUsable) {
    Map<Integer, Long> endsByNumber = findCommittedEnds(producerId, progress);
    if (endsByNumber == null) {
      return false;
    }
    long supplementEnd = findSupplementEnd(endsByNumber, isUsable);
    return endsByNumber.entrySet().stream()
        .allMatch(
            end -> {
              Reservation reservation = getReservation(end.getKey());
              return reservation.isSupplement()
                  || end.getValue() <= Math.max(reservation.startRow(), supplementEnd)
                  || isUsable.test(reservation.form());
            });
  }

  /**
   * Returns the end of the rows in the supplements whose form passes {@code isUsable}, or 0.
   *
   * @param endsByNumber a result of {@link #findCommittedEnds}
   */
  long findSupplementEnd(Map<Integer, Long> endsByNumber, Predicate<KeyForm> isUsable) {
    return endsByNumber.entrySet().stream()
        .filter(end -> getReservation(end.getKey()).isSupplement())
        .filter(end -> isUsable.test(getReservation(end.getKey()).form()))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(0);
  }

  /**
   * Settles the reservations of {@code producerId} whose processes have ended, at {@code progress},
   * which must have been read after those were fenced. A settled one keeps its rows, because the
   * restore of a newer backup can make them committed again.
   */
  void settleFencedReservations(String producerId, InputProgress progress) throws IOException {
    Map<Integer, Long> endsByNumber = findCommittedEnds(producerId, progress);
    if (endsByNumber == null) {
      return;
    }
    for (Reservation reservation : listReservations(producerId)) {
      if (!reservation.isSettled() && !isRunning(reservation)) {
        storeReservation(
            reservation.settleAtRow(endsByNumber.getOrDefault(reservation.number(), 0L)));
      }
    }
  }

  void syncKeys() throws IOException {
    keys.syncEntries(entry -> entry.row() < getReservation(entry.reservation()).endRow());
  }

  private void putReservation(Reservation reservation) {
    spellings = spellings.addAll(reservation.form().spellings());
    if (reservation.number() > reservations.size()) {
      reservations.add(reservation);
      numbersByProducer.put(reservation.producerId(), reservation.number());
    } else {
      reservations.set(reservation.number() - 1, reservation);
    }
  }

  @Override
  public void close() throws IOException {
    PROCESS_LOCK.lock();
    try (lockChannel) {
      keys.close();
    } finally {
      PROCESS_LOCK.unlock();
    }
  }
}
