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
    /** It is from the stream column of another job, or from columns that are not recorded. */
    OTHER_COLUMNS,
    /** It is from the id column of another job, so the row's own id can still be new. */
    OTHER_ID_COLUMN,
    /** The row's own key, if the other input has its key columns and was indexed under others. */
    UNINDEXED_COLUMN,
    /** Its id is spelled differently, such as 007 for 7. */
    OTHER_SPELLING
  }
}
