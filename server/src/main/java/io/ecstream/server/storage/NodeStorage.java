package io.ecstream.server.storage;

/**
 * The recovered logs of a source or sink.
 *
 * @param payloadLog micro-batch payloads
 * @param resultLog results; empty on a source. It may use disk space that {@code payloadLog} leaves
 *     free, so that accepted events can finish on a disk that is nearly full
 * @param historyLog a few small records that identify the metadata history that the node has seen
 */
public record NodeStorage(RecordLog payloadLog, RecordLog resultLog, RecordLog historyLog) {
  /** Polls every log. */
  public void poll() {
    payloadLog.poll();
    resultLog.poll();
    historyLog.poll();
  }
}
