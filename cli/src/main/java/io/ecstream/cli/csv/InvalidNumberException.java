package io.ecstream.cli.csv;

/**
 * A field is not a number, or could be two. It has no stack trace, since text columns are common.
 */
public final class InvalidNumberException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isAmbiguous;

  InvalidNumberException(String reason, boolean isAmbiguous) {
    super(reason, null, false, false);
    this.isAmbiguous = isAmbiguous;
  }

  /** Returns whether the field is a number whose value depends on the decimal mark. */
  public boolean isAmbiguous() {
    return isAmbiguous;
  }
}
