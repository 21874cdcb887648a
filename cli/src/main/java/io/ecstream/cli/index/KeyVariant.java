package io.ecstream.cli.index;

/**
 * A key under which another input may have sent a row.
 *
 * @param fieldsHash covers the row's parsed fields, with this stream and id
 * @param columnsHash see {@link KeyForm}
 */
public record KeyVariant(Kind kind, EventKey key, long fieldsHash, int columnsHash) {
  /** How the key relates to the row's own. */
  public enum Kind {
    OWN,
    /** It is from the stream and id columns of another job. */
    OTHER_COLUMNS,
    /** Its id is spelled differently, such as 007 for 7. */
    OTHER_SPELLING
  }
}
