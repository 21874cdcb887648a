package io.ecstream.cli.index;

/**
 * How the keys of some rows were read.
 *
 * @param columnsHash the hash of the names of the stream and id columns
 */
public record KeyForm(int columnsHash, IdSpellings spellings) {
  /** That of a reservation without rows, or of an earlier release. */
  public static final KeyForm UNKNOWN = new KeyForm(0, IdSpellings.NONE);
}
