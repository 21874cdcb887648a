package io.ecstream.cli.index;

/**
 * A row of another input that has the key of a checked row.
 *
 * @param row the index of that row in the input of {@code producerId}
 */
public record Conflict(Status status, String producerId, long row, boolean hasSameFields) {
  /** What is known about the other row, in the order of precedence. */
  public enum Status {
    /** It is committed. */
    COMMITTED,
    /** It is not committed, and a running process has reserved it. */
    RUNNING,
    /** It may be committed: the index lacks committed rows of its input. */
    UNVERIFIED
  }
}
