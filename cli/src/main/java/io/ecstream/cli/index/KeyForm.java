package io.ecstream.cli.index;

/**
 * How the keys of some rows were read.
 *
 * @param columnsHash the hash of the names of the stream and id columns
 */
public record KeyForm(int columnsHash, IdSpellings spellings, ColumnNames names) {
  /** That of a reservation without rows, or of an earlier release. */
  public static final KeyForm UNKNOWN = new KeyForm(0, IdSpellings.NONE, ColumnNames.UNKNOWN);

  /** Returns this form with the spelling of {@code id}. */
  public KeyForm addId(String id) {
    IdSpellings extended = spellings.addId(id);
    return extended.equals(spellings) ? this : new KeyForm(columnsHash, extended, names);
  }
}
