package io.ecstream.server.metadata.command;

import com.google.protobuf.Message;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.Responder;
import io.grpc.Status;
import java.util.BitSet;
import java.util.List;

/** What a command did. */
public sealed interface Outcome {
  /** The command was applied and has no response. */
  Outcome APPLIED = new Applied();

  /** The proposer cannot tell whether the command was applied. */
  Outcome UNKNOWN =
      new Failed(Status.UNAVAILABLE.withDescription("the outcome is unknown; repeat the call"));

  /** See {@link #APPLIED}. */
  record Applied() implements Outcome {}

  /**
   * The response to each range of a committed record.
   *
   * @param acceptedIndexes the ranges that this commit ordered. Any other committed one is a repeat
   */
  record RangeResponses(List<ProduceResponse> responses, BitSet acceptedIndexes)
      implements Outcome {}

  /** The response to the public request that the command holds. */
  record Answered(Message response) implements Outcome {}

  /** The command failed, or its outcome is {@link #UNKNOWN}. */
  record Failed(Status status) implements Outcome {}

  /** Ends a client's call with an {@link Answered} or {@link Failed} outcome. */
  static <T> void completeCall(Outcome outcome, Class<T> responseType, Responder<T> responder) {
    if (outcome instanceof Failed failed) {
      responder.fail(failed.status());
    } else {
      responder.respond(responseType.cast(((Answered) outcome).response()));
    }
  }
}
