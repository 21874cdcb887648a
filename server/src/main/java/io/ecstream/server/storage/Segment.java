package io.ecstream.server.storage;

/**
 * The in-memory state of one segment file, owned by the role thread.
 *
 * <pre>
 * FREE    -> OPEN     taken for a write, under a new generation
 * OPEN    -> SEALED   the next record does not fit (a recovered segment starts as SEALED)
 * OPEN    -> RETIRED  a write or sync failed
 * SEALED  -> FREE     no reference is left
 * SEALED  -> deleted  no reference is left, and a read has failed
 * RETIRED -> deleted  no reference is left
 * FREE    -> deleted  unused for a long time
 * </pre>
 */
final class Segment {
  enum State {
    FREE,
    OPEN,
    SEALED,
    RETIRED
  }

  final String fileName;
  State state = State.FREE;

  /** False until the first write has created the file. */
  boolean hasFile;

  /** Prevents reuse, because a defective sector can accept writes that it cannot return. */
  boolean hasFailedRead;

  long generation;

  /** Where the next write starts: a block boundary, so that it cannot tear a synced record. */
  int writePosition;

  /** The number of unreleased records and reads in progress, plus 1 if recovery skipped a block. */
  int referenceCount;

  long freedAtNanos;

  /** When the header was last written or verified. */
  long headerCheckNanos;

  boolean isCheckingHeader;

  /** True from a failed check of the header until a rewrite is synced and verified. */
  boolean isHeaderLost;

  Segment(String fileName, boolean hasFile) {
    this.fileName = fileName;
    this.hasFile = hasFile;
  }
}
