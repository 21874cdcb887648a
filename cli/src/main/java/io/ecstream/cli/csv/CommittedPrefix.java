package io.ecstream.cli.csv;

/**
 * The first events of an input, which an earlier run has sent. They are read as that run read them,
 * so they may lack an id or be rows of totals.
 *
 * @param emptyRowStart the event index from which a row of empty values is an event; at most {@code
 *     eventCount}
 */
public record CommittedPrefix(long eventCount, long emptyRowStart) {
  public static final CommittedPrefix EMPTY = new CommittedPrefix(0, 0);

  /** Returns a prefix that covers every event of an input. */
  public static CommittedPrefix coverAllEvents(long emptyRowStart) {
    return new CommittedPrefix(Long.MAX_VALUE, emptyRowStart);
  }
}
