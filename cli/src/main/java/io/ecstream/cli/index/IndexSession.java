package io.ecstream.cli.index;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The use of the index by one run of {@code produce}, in this order:
 *
 * <ol>
 *   <li>Unless {@link #isIndexed}, {@link #addCommittedRows} and then {@link
 *       #confirmCommittedRows}.
 *   <li>If the committed rows have other key columns by now, {@link #addSupplementRows} and then
 *       {@link #confirmSupplement}. The former may precede {@link #confirmCommittedRows}.
 *   <li>{@link #startRun}, whose token goes into every cursor.
 *   <li>{@link #reserveRows} for each row before it is sent.
 *   <li>{@link #recordOpening} once the producer id is open, before anything is sent.
 *   <li>{@link #finishRun} once every request is acknowledged.
 * </ol>
 *
 * <p>The process may be killed at any point: the cursor in the cluster says which entries count.
 */
public final class IndexSession implements Closeable {
  /**
   * A row of the input, at {@code index}. {@code fieldsHash} covers all of its parsed fields.
   *
   * @param form covers this row and the earlier ones of the same call
   * @param variants are looked up too, but not stored
   */
  public record Row(
      long index,
      long line,
      EventKey key,
      long fieldsHash,
      KeyForm form,
      List<KeyVariant> variants) {
    public Row(long index, long line, EventKey key, long fieldsHash) {
      this(index, line, key, fieldsHash, KeyForm.UNKNOWN, List.of());
    }

    boolean hasKeyOfColumns(int columnsHash) {
      return form.columnsHash() == columnsHash
          || variants.stream().anyMatch(variant -> variant.columnsHash() == columnsHash);
    }
  }

  /** Receives the rows whose keys another input has. */
  public interface ConflictHandler {
    /** Returns to skip {@code row}, or throws to refuse the input. */
    void handleConflict(Row row, Conflict conflict);
  }

  final KeyIndex index;

  private final ProducerStates states;
  private final String producerId;

  /** The number of the reservation to which rows are added, or 0. */
  private int number;

  /** The number of the unconfirmed reservation of {@link #addSupplementRows}, or 0. */
  private int supplementNumber;

  private volatile boolean isOpened;

  /** {@code noteListener} receives a message if another process holds the lock for long. */
  public IndexSession(
      Path directory, ProducerStates states, String producerId, Consumer<String> noteListener)
      throws IOException {
    this.index = new KeyIndex(directory, noteListener);
    this.states = states;
    this.producerId = producerId;
  }

  /** Returns whether the index has every row that {@code inputId} has committed. */
  public boolean isIndexed(String inputId, InputProgress progress)
      throws IOException, InterruptedException {
    return isIndexed(inputId, progress, _ -> true);
  }

  /**
   * Like {@link #isIndexed(String, InputProgress)}, with keys whose form passes {@code isUsable}.
   */
  public boolean isIndexed(String inputId, InputProgress progress, Predicate<KeyForm> isUsable)
      throws IOException, InterruptedException {
    return index.callLocked(() -> index.hasCommittedRows(inputId, progress, isUsable));
  }

  /**
   * Returns those of {@code inputIds} whose committed rows the index may lack. It calls the cluster
   * only for an input that has a reservation and no final progress, such as a running one.
   *
   * @param finalProgresses returns the progress at which the last run of an input ended, or null
   * @param isUsable selects the keys that count
   */
  public List<String> listAbsentInputs(
      List<String> inputIds,
      Function<String, @Nullable InputProgress> finalProgresses,
      Predicate<KeyForm> isUsable)
      throws IOException, InterruptedException {
    return index.callLocked(
        () -> {
          List<String> absentIds = new ArrayList<>();
          for (String inputId : inputIds) {
            InputProgress progress = finalProgresses.apply(inputId);
            if (progress == null && !index.listReservations(inputId).isEmpty()) {
              progress = states.fetchProgress(inputId);
            }
            if (progress == null || !index.hasCommittedRows(inputId, progress, isUsable)) {
              absentIds.add(inputId);
            }
          }
          return absentIds;
        });
  }

  /** Returns the spellings of the indexed ids, as of the last call of another method. */
  public IdSpellings getIdSpellings() {
    return index.spellings;
  }

  /** Adds rows from the start of the input, which may turn out to be the committed ones. */
  public void addCommittedRows(List<Row> rows) throws IOException, InterruptedException {
    index.runLocked(
        () -> {
          if (number == 0) {
            number = index.createReservation(producerId, createToken(), 0, 0).number();
          }
          addRows(number, rows, null);
        });
  }

  /** Records that the added rows are those of {@code progress}. */
  public void confirmCommittedRows(InputProgress progress)
      throws IOException, InterruptedException {
    index.runLocked(
        () -> {
          index.storeReservation(
              new Reservation(
                  number,
                  producerId,
                  progress.token(),
                  0,
                  0,
                  progress.rowCount(),
                  true,
                  index.getReservation(number).form()));
          number = 0;
        });
  }

  /** Like {@link #addCommittedRows}, for further keys of those rows, which have {@code form}. */
  public void addSupplementRows(List<Row> rows, KeyForm form)
      throws IOException, InterruptedException {
    index.runLocked(
        () -> {
          if (supplementNumber == 0) {
            Reservation reservation = index.createReservation(producerId, createToken(), 0, 0);
            supplementNumber = reservation.number();
            index.storeReservation(reservation.addForm(form));
          }
          addRows(supplementNumber, rows, null);
        });
  }

  /** Records that those are the rows of {@code progress}, which must be indexed. */
  public void confirmSupplement(InputProgress progress) throws IOException, InterruptedException {
    index.runLocked(
        () -> {
          Reservation supplement = index.getReservation(supplementNumber);
          Reservation parent =
              Objects.requireNonNull(index.findReservation(producerId, progress.token()));
          index.storeReservation(
              new Reservation(
                  supplementNumber,
                  producerId,
                  supplement.token(),
                  parent.number(),
                  0,
                  progress.rowCount(),
                  true,
                  supplement.form()));
          supplementNumber = 0;
        });
  }

  /** Starts the reservation of the rows after {@code progress}, and returns its token. */
  public long startRun(InputProgress progress) throws IOException, InterruptedException {
    return index.callLocked(
        () -> {
          Reservation parent = index.findReservation(producerId, progress.token());
          Reservation reservation =
              index.createReservation(
                  producerId,
                  createToken(),
                  parent == null ? 0 : parent.number(),
                  progress.rowCount());
          number = reservation.number();
          return reservation.token();
        });
  }

  /**
   * Durably reserves the keys of {@code rows}, except for those that {@code handler} receives.
   *
   * @param handler null to reserve every key, without a comparison with other inputs
   */
  public void reserveRows(List<Row> rows, @Nullable ConflictHandler handler)
      throws IOException, InterruptedException {
    index.runLocked(
        () -> {
          try {
            addRows(number, rows, handler);
          } catch (RuntimeException e) {
            // Within this lock, or two parallel runs could each refuse because of the other.
            releaseUnlessOpened();
            throw e;
          }
        });
  }

  /** Records that the producer id was opened at {@code progress}, which fenced earlier runs. */
  public void recordOpening(InputProgress progress) throws IOException, InterruptedException {
    isOpened = true;
    index.runLocked(() -> index.settleFencedReservations(producerId, progress));
  }

  /** Records that the run has committed {@code rowCount} rows, and has no unanswered request. */
  public void finishRun(long rowCount) throws IOException, InterruptedException {
    index.runLocked(
        () -> index.storeReservation(index.getReservation(number).settleAtRow(rowCount)));
  }

  private void addRows(int targetNumber, List<Row> rows, @Nullable ConflictHandler handler)
      throws IOException, InterruptedException {
    if (!rows.isEmpty()) {
      index.storeReservation(index.getReservation(targetNumber).addForm(rows.getLast().form()));
    }
    ConflictFinder finder = new ConflictFinder(index, states);
    List<KeyEntry> entries = new ArrayList<>();
    for (Row row : rows) {
      entries.clear();
      index.keys.findEntries(row.key(), entries);
      Conflict conflict = handler == null ? null : finder.findConflict(producerId, row, entries);
      if (handler != null && conflict != null) {
        handler.handleConflict(row, conflict);
      } else if (entries.isEmpty()
          || entries.stream().noneMatch(entry -> entry.reservation() == targetNumber)) {
        index.keys.addEntry(
            new KeyEntry(
                row.key(), KeyEntry.truncateHash(row.fieldsHash()), targetNumber, row.index()));
      }
    }
    index.syncKeys();
  }

  private void releaseUnlessOpened() throws IOException {
    for (int releasedNumber : List.of(number, supplementNumber)) {
      if (releasedNumber != 0 && !isOpened) {
        index.storeReservation(index.getReservation(releasedNumber).settleAtRow(0));
      }
    }
  }

  private static long createToken() {
    return new SecureRandom().nextLong();
  }

  @Override
  public void close() throws IOException {
    try (index) {
      if (!isOpened) {
        index.runLocked(this::releaseUnlessOpened);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
