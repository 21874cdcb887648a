package io.ecstream.cli.produce;

import io.ecstream.cli.index.IndexSession.Row;

/** A row is an event of another input. */
final class OverlapException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  OverlapException(String inputName, Row row, String predicate) {
    super("%s overlaps another input: line %d %s".formatted(inputName, row.line(), predicate));
  }

  /** Appends {@code outcome}, which says what was sent, to the message of {@code cause}. */
  OverlapException(OverlapException cause, String outcome) {
    super(cause.getMessage() + ". " + outcome);
  }
}
