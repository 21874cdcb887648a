package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;

/** Receives what the join's rules produce. */
interface JoinOutput {
  /**
   * Writes and counts a labelled event, unless an import would refuse it.
   *
   * @param json empty for an event without features, which is only counted
   * @param servedPrediction NaN if it is unknown
   */
  void writeEvent(String stream, ByteString json, double label, double servedPrediction);

  /** Sends {@code input} to the partition of its routing id. */
  void sendInput(JoinInput input);

  /** Reports {@code source} as invalid. Throws unless the join skips invalid records. */
  void rejectRecord(SourceRecord source, String reason);
}
