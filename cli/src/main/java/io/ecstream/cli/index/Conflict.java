package io.ecstream.cli.index;

/**
 * A row of another input that has the key of a checked row.
 *
 * @param row the index of that row in the input of {@code producerId}
 * @param keyKind says which key of the checked row it has
 */
public record Conflict(
    Status status, String producerId, long row, boolean hasSameFields, KeyVariant.Kind keyKind) {
  /** What is known about the other row, in the order of precedence. */
  public enum Status {
    /** It is committed. */
    COMMITTED,
    /** It is not committed, and a running process has reserved it. */
    RUNNING,
    /** It may be committed: the index lacks committed rows of its input. */
    UNVERIFIED
  }

  /** Returns whether both rows are known to be one event. */
  public boolean isSameEvent() {
    return keyKind == KeyVariant.Kind.OWN
        || (keyKind == KeyVariant.Kind.OTHER_COLUMNS && hasSameFields);
  }

  /** Returns whether this conflict says more about the checked row than {@code other}. */
  boolean precedes(Conflict other) {
    return isSameEvent() == other.isSameEvent()
        ? status.compareTo(other.status) < 0
        : isSameEvent();
  }
}
