package io.ecstream.cli.index;

import io.ecstream.cli.index.Conflict.Status;
import io.ecstream.cli.index.IndexSession.Row;
import io.ecstream.cli.index.KeyVariant.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an entry of another input counts. An instance caches the cluster's answers, so it
 * is valid for one acquisition of the lock.
 *
 * <pre>
 * The entry's producer id                          The entry
 * has committed its row, by the cursor's token     COMMITTED
 * has a running process that may commit it         RUNNING
 * has committed rows that the index lacks          UNVERIFIED
 * is deleted, and the entry's run was killed       UNVERIFIED
 * otherwise                                        does not count
 * </pre>
 *
 * <p>A deleted producer id has no cursor, so the progress at the end of its last run is used.
 */
final class ConflictFinder {
  /**
   * @param committedEnds null unless the index has every committed row
   */
  private record ProducerView(
      boolean isDeleted, @Nullable Map<Integer, Long> committedEnds, boolean isRunning) {}

  private final KeyIndex index;
  private final ProducerStates states;
  private final Map<String, ProducerView> viewsByProducer = new HashMap<>();

  ConflictFinder(KeyIndex index, ProducerStates states) {
    this.index = index;
    this.states = states;
  }

  /**
   * Returns the conflict of a row of {@code producerId} that precedes its others, or null.
   *
   * @param ownEntries those that have the row's own key
   */
  @Nullable Conflict findConflict(String producerId, Row row, List<KeyEntry> ownEntries)
      throws IOException, InterruptedException {
    if (ownEntries.isEmpty() && row.variants().isEmpty()) {
      return null;
    }
    List<Conflict> conflicts = new ArrayList<>();
    KeyVariant ownKey =
        new KeyVariant(Kind.OWN, row.key(), row.fieldsHash(), row.form().columnsHash());
    addConflicts(producerId, row, ownKey, ownEntries, conflicts);
    for (KeyVariant variant : row.variants()) {
      List<KeyEntry> entries = new ArrayList<>();
      index.keys.findEntries(variant.key(), entries);
      addConflicts(producerId, row, variant, entries, conflicts);
    }
    return conflicts.stream()
        .reduce((first, second) -> second.precedes(first) ? second : first)
        .orElse(null);
  }

  private void addConflicts(
      String producerId, Row row, KeyVariant key, List<KeyEntry> entries, List<Conflict> conflicts)
      throws IOException, InterruptedException {
    for (KeyEntry entry : entries) {
      Reservation other = index.getReservation(entry.reservation());
      boolean hasSameFields = entry.fieldsHash() == KeyEntry.truncateHash(key.fieldsHash());
      int otherColumns = other.form().columnsHash();
      // The ids of two columns, or 007 and 7, can be those of unrelated events.
      boolean isUnrelated =
          (!hasSameFields && key.kind() == Kind.OTHER_SPELLING)
              || (otherColumns != key.columnsHash() && row.hasKeyOfColumns(otherColumns));
      boolean mayBeOfOtherColumn =
          key.kind() == Kind.OWN
              && other.form().equals(KeyForm.UNKNOWN)
              && row.variants().stream().anyMatch(each -> each.kind() == Kind.OTHER_ID_COLUMN);
      Kind kind = mayBeOfOtherColumn ? Kind.OTHER_COLUMNS : key.kind();
      Status status =
          isUnrelated || other.producerId().equals(producerId) ? null : findStatus(entry);
      if (status == null) {
        continue;
      }
      if (kind == Kind.OWN && other.form().names().hasUnindexedKeyColumn(row.form().names())) {
        if (isSupplemented(entry, key.columnsHash())) {
          continue;
        }
        kind = Kind.UNINDEXED_COLUMN;
      }
      conflicts.add(new Conflict(status, other.producerId(), entry.row(), hasSameFields, kind));
    }
  }

  /** Returns whether the row of {@code entry} is also indexed under {@code columnsHash}. */
  private boolean isSupplemented(KeyEntry entry, int columnsHash) {
    ProducerView view = viewsByProducer.get(index.getReservation(entry.reservation()).producerId());
    Map<Integer, Long> committedEnds = view == null ? null : view.committedEnds();
    return committedEnds != null
        && entry.row()
            < index.findSupplementEnd(committedEnds, form -> form.columnsHash() == columnsHash);
  }

  /** Returns null if {@code entry} does not count. */
  private @Nullable Status findStatus(KeyEntry entry) throws IOException, InterruptedException {
    Reservation reservation = index.getReservation(entry.reservation());
    if (entry.row() >= reservation.endRow()) {
      return null;
    }
    String producerId = reservation.producerId();
    ProducerView view = viewsByProducer.get(producerId);
    if (view == null) {
      view = fetchView(producerId);
      viewsByProducer.put(producerId, view);
    }
    Map<Integer, Long> committedEnds = view.committedEnds();
    if (committedEnds == null) {
      return Status.UNVERIFIED;
    } else if (entry.row() < committedEnds.getOrDefault(reservation.number(), 0L)) {
      return Status.COMMITTED;
    } else if (reservation.isSettled()) {
      return null;
    } else if (view.isDeleted()) {
      return Status.UNVERIFIED;
    } else if (view.isRunning()) {
      return Status.RUNNING;
    }
    // The last requests of a killed process can still be committed, until it is fenced.
    states.fenceProducer(producerId);
    InputProgress progress = states.fetchProgress(producerId);
    if (progress != null) {
      index.settleFencedReservations(producerId, progress);
    }
    viewsByProducer.put(producerId, createView(producerId, progress, false));
    return findStatus(entry);
  }

  /** Tests the locks first, because a process that has ended cannot start to run again. */
  private ProducerView fetchView(String producerId) throws IOException, InterruptedException {
    boolean isRunning = false;
    for (Reservation reservation : index.listReservations(producerId)) {
      isRunning |= index.isRunning(reservation);
    }
    return createView(producerId, states.fetchProgress(producerId), isRunning);
  }

  private ProducerView createView(
      String producerId, @Nullable InputProgress progress, boolean isRunning)
      throws InterruptedException {
    InputProgress committed = progress == null ? states.fetchFinalProgress(producerId) : progress;
    return new ProducerView(
        progress == null,
        committed == null ? null : index.findCommittedEnds(producerId, committed),
        isRunning);
  }
}
