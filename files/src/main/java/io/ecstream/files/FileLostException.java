package io.ecstream.files;

import java.io.IOException;

/** A file in use was deleted, replaced or truncated, or cannot be opened again. */
public final class FileLostException extends IOException {
  private static final long serialVersionUID = 1;

  public FileLostException(String message) {
    super(message);
  }
}
