package io.ecstream.cli.produce;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ecstream.cli.index.EventKey;
import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.index.IndexSession.Row;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.index.KeyVariant;
import io.ecstream.cli.produce.BoundaryPages.Boundaries;
import io.ecstream.client.ClientException;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.EventView;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Covers the inputs that the local index lacks: names them, refuses a row that is the first or last
 * event of one, and records those events of this input for other machines.
 */
final class BoundaryCheck {
  /** The first or last row of the input of {@code producerId}. */
  private record Boundary(String producerId, long row) {}

  /**
   * A row that has the stream and id of {@code boundary}.
   *
   * @param otherLabel whether the boundary has a label; null if it is as in the row
   */
  private record Match(Row row, Boundary boundary, @Nullable Boolean otherLabel) {}

  /** Each takes a call to the cluster. */
  private static final int MAX_NAMED_INPUTS = 5;

  private final InputRegistry registry;
  private final IndexSession session;
  private final String producerId;
  private final InputLayout layout;
  private final PrintWriter errors;
  private final BoundaryPages pages;
  private final ListMultimap<Long, Boundary> boundariesByKey = ArrayListMultimap.create();
  private final ListMultimap<Long, Boundary> boundariesByFields = ArrayListMultimap.create();
  private final List<String> absentInputs;
  private final List<Match> matches = new ArrayList<>();

  /** Each boundary that has matched, and whether it did with its label. */
  private final Set<Map.Entry<Boundary, Boolean>> matchedKeys = new HashSet<>();

  BoundaryCheck(
      InputRegistry registry,
      IndexSession session,
      String producerId,
      InputLayout layout,
      PrintWriter errors)
      throws IOException, InterruptedException {
    this.registry = registry;
    this.session = session;
    this.producerId = producerId;
    this.layout = layout;
    this.errors = errors;
    pages = new BoundaryPages(registry);
    List<String> otherIds = listUnkeyedInputs(layout);
    pages
        .getBoundariesByProducer()
        .forEach(
            (inputId, boundaries) -> {
              if (!inputId.equals(producerId)) {
                var target = boundaries.hasKeyHashes() ? boundariesByKey : boundariesByFields;
                target.put(boundaries.firstHash(), new Boundary(inputId, 0));
                target.put(boundaries.lastHash(), new Boundary(inputId, boundaries.rowCount() - 1));
                otherIds.add(inputId);
              }
            });
    absentInputs =
        session.listAbsentInputs(otherIds, pages::getFinalProgress, layout::canCompareKeys);
  }

  /** Returns the inputs without keys whose rows may have had the id column of {@code layout}. */
  private List<String> listUnkeyedInputs(InputLayout layout) throws InterruptedException {
    List<String> inputIds = new ArrayList<>();
    if (layout.hasNamedIdColumn()) {
      BoundaryPages.fetchUnkeyedPages(registry)
          .getBoundariesByProducer()
          .forEach(
              (inputId, boundaries) -> {
                if (!inputId.equals(producerId)
                    && !pages.getBoundariesByProducer().containsKey(inputId)
                    && boundaries.mayOverlap(layout)) {
                  inputIds.add(inputId);
                }
              });
    }
    return inputIds;
  }

  /** Names the newest inputs that have committed events which the index lacks. */
  void reportAbsentInputs() throws IOException, InterruptedException {
    List<String> names = new ArrayList<>();
    for (String inputId : absentInputs.reversed().stream().limit(MAX_NAMED_INPUTS).toList()) {
      if (mayBeCommittedElsewhere(new Boundary(inputId, 0))) {
        names.add("'" + inputId + "'");
      }
    }
    if (absentInputs.size() > MAX_NAMED_INPUTS) {
      names.add("up to %d others".formatted(absentInputs.size() - MAX_NAMED_INPUTS));
    }
    if (!names.isEmpty()) {
      errors.printf(
          "note: this machine's index lacks inputs that another machine or release sent, or that had no ids or other key columns, so only their first and last events are compared: %s. Run produce on one here to index it%n",
          String.join(", ", names));
    }
  }

  /** Throws if an input has committed events that the index lacks. */
  void requireIndexedInputs(String inputName) throws IOException, InterruptedException {
    for (String inputId : absentInputs.reversed()) {
      if (mayBeCommittedElsewhere(new Boundary(inputId, 0))) {
        throw new IllegalArgumentException(
            "--skip-committed cannot tell which rows of %s are committed, because the input of producer '%s' is not in this machine's index, as if another machine or release sent it, or it was sent before the job named an id column, or under a stream or id column that this input lacks. Nothing was sent. Run produce on that input here to index it, or pass the --index-directory that has it. If no unindexed input shares a row with this one, pass --allow-unindexed-inputs"
                .formatted(inputName, inputId));
      }
    }
  }

  /** Adds {@code row}, whose event is at {@code index} of {@code events}, to the checked rows. */
  void addRow(Row row, EventView events, int index) {
    addMatches(row, boundariesByKey, row.key().high(), null);
    addMatches(row, boundariesByFields, row.fieldsHash(), null);
    if (absentInputs.isEmpty()) {
      return;
    }
    for (KeyVariant variant : row.variants()) {
      if (variant.kind() != KeyVariant.Kind.OTHER_SPELLING) {
        addMatches(row, boundariesByKey, variant.key().high(), null);
      }
    }
    boolean otherLabel = Double.isNaN(events.getLabel(index));
    EventKey relabelled =
        EventKey.hashFields(
            events.getStream(index), events.formatId(index), otherLabel ? 0 : Double.NaN);
    addMatches(row, boundariesByKey, relabelled.high(), otherLabel);
  }

  void clearRows() {
    matches.clear();
    matchedKeys.clear();
  }

  /**
   * Throws at an added row that is the committed first or last event of an input that the index
   * lacks. If only one of them has a label, other rows can still overlap, unless that input has
   * labels in all rows or in none.
   */
  void checkRows(String inputName) throws IOException, InterruptedException {
    for (Match match : matches) {
      Boundary boundary = match.boundary();
      Boolean otherLabel = match.otherLabel();
      if (mayBeCommittedElsewhere(boundary)
          && (otherLabel == null || !hasUniformLabels(boundary.producerId(), otherLabel))) {
        throw new OverlapException(
            inputName,
            match.row(),
            "%s event number %d of producer '%s', whose input is not in this machine's index. To index that input, run produce on it here; to send every row as a new event, pass --producer-id %s"
                .formatted(
                    otherLabel == null ? "is" : "has the stream and event_id of",
                    boundary.row() + 1,
                    boundary.producerId(),
                    producerId));
      }
    }
  }

  /** Returns whether any machine has recorded keys of this input. */
  boolean hasRecordedKeys() {
    return pages.getBoundariesByProducer().containsKey(producerId);
  }

  /** Returns whether a run of this input has started and not ended, so that it may still send. */
  boolean hasUnfinishedRun() {
    Boundaries boundaries = pages.getBoundariesByProducer().get(producerId);
    return boundaries != null && boundaries.hasKeyHashes() && boundaries.finalProgress() == null;
  }

  void commitBoundaries(Boundaries boundaries) throws InterruptedException {
    try {
      pages.commitBoundaries(producerId, boundaries);
    } catch (ClientException e) {
      if (Status.fromThrowable(e).getCode() != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      // An existing producer id must stay resumable at the metadata limit.
      errors.println(
          "Warning: other machines will not recognize a file that overlaps this input: "
              + e.getMessage());
    }
  }

  private void addMatches(
      Row row,
      ListMultimap<Long, Boundary> boundariesByHash,
      long hash,
      @Nullable Boolean otherLabel) {
    if (boundariesByHash.containsKey(hash)) {
      for (Boundary boundary : boundariesByHash.get(hash)) {
        // A key can repeat in an input, and each check calls the cluster.
        if (matchedKeys.add(Map.entry(boundary, otherLabel == null))) {
          matches.add(new Match(row, boundary, otherLabel));
        }
      }
    }
  }

  private boolean hasUniformLabels(String inputId, boolean hasLabel) throws InterruptedException {
    CommittedState state = registry.fetchUnlessDeleted(inputId);
    if (state == null) {
      return false;
    }
    InputCursor cursor = InputCursor.parseCursor(state);
    return Objects.equals(
        cursor.labelPresenceHash(),
        LabelPresenceDigest.hashUniformRows(cursor.getRowCount(), hasLabel));
  }

  private boolean mayBeCommittedElsewhere(Boundary boundary)
      throws IOException, InterruptedException {
    InputProgress progress = registry.fetchProgress(boundary.producerId());
    return progress == null
        ? absentInputs.contains(boundary.producerId())
        : boundary.row() < progress.rowCount()
            && !session.isIndexed(boundary.producerId(), progress, layout::canCompareKeys);
  }
}
