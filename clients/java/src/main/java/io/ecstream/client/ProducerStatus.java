package io.ecstream.client;

import com.google.protobuf.ByteString;

/**
 * A snapshot of a producer's progress.
 *
 * @param committedSequence the number of events known to be committed under its id, in all epochs
 * @param cursor the cursor of the last of those requests
 * @param refusalCount the number of refused attempts of requests
 * @param failoverCount how often it left a source that failed, was unhealthy or did not answer
 * @param problem what has delayed it since its last commit, or the empty string
 */
public record ProducerStatus(
    long committedSequence,
    ByteString cursor,
    long refusalCount,
    long failoverCount,
    String problem) {
  ProducerStatus withCommit(long committedSequence, ByteString cursor) {
    return new ProducerStatus(committedSequence, cursor, refusalCount, failoverCount, "");
  }

  ProducerStatus withRefusal(String problem) {
    return new ProducerStatus(committedSequence, cursor, refusalCount + 1, failoverCount, problem);
  }

  ProducerStatus withFailover(String problem) {
    return new ProducerStatus(committedSequence, cursor, refusalCount, failoverCount + 1, problem);
  }

  ProducerStatus withProblem(String problem) {
    return new ProducerStatus(committedSequence, cursor, refusalCount, failoverCount, problem);
  }
}
