package io.ecstream.cli.produce;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.index.IndexSession.Row;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.produce.BoundaryPages.Boundaries;
import io.ecstream.client.ClientException;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Covers the inputs that the local index lacks: names them, refuses a row that is the first or last
 * event of one, and records those events of this input for other machines.
 */
final class BoundaryCheck {
  /** The first or last row of the input of {@code producerId}. */
  private record Boundary(String producerId, long row) {}

  /** Each takes a call to the cluster. */
  private static final int MAX_NAMED_INPUTS = 5;

  private final InputRegistry registry;
  private final IndexSession session;
  private final String producerId;
  private final PrintWriter errors;
  private final BoundaryPages pages;
  private final ListMultimap<Long, Boundary> boundariesByKey = ArrayListMultimap.create();
  private final ListMultimap<Long, Boundary> boundariesByFields = ArrayListMultimap.create();
  private final List<String> absentInputs;

  BoundaryCheck(InputRegistry registry, IndexSession session, String producerId, PrintWriter errors)
      throws IOException, InterruptedException {
    this.registry = registry;
    this.session = session;
    this.producerId = producerId;
    this.errors = errors;
    pages = new BoundaryPages(registry);
    List<String> otherIds = new ArrayList<>();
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
    absentInputs = session.listAbsentInputs(otherIds, pages::getFinalProgress);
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
          "note: this machine's index lacks inputs that another machine or release sent, so only their first and last events are compared: %s. Run produce on one here to index it%n",
          String.join(", ", names));
    }
  }

  /** Throws at a row that is the committed first or last event of an input that the index lacks. */
  void checkRows(String inputName, List<Row> rows) throws IOException, InterruptedException {
    for (Row row : rows) {
      checkRow(inputName, row, boundariesByKey, row.key().high());
      checkRow(inputName, row, boundariesByFields, row.fieldsHash());
    }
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

  private void checkRow(
      String inputName, Row row, ListMultimap<Long, Boundary> boundariesByHash, long hash)
      throws IOException, InterruptedException {
    if (!boundariesByHash.containsKey(hash)) {
      return;
    }
    for (Boundary boundary : boundariesByHash.removeAll(hash)) {
      if (mayBeCommittedElsewhere(boundary)) {
        throw new OverlapException(
            inputName,
            row,
            "is event number %d of producer '%s', whose input is not in this machine's index. To index that input, run produce on it here; to send every row as a new event, pass --producer-id %s"
                .formatted(boundary.row() + 1, boundary.producerId(), producerId));
      }
    }
  }

  private boolean mayBeCommittedElsewhere(Boundary boundary)
      throws IOException, InterruptedException {
    InputProgress progress = registry.fetchProgress(boundary.producerId());
    return progress == null
        ? absentInputs.contains(boundary.producerId())
        : boundary.row() < progress.rowCount()
            && !session.isIndexed(boundary.producerId(), progress);
  }
}
