package io.ecstream.verify.check;

import java.util.function.Supplier;

/** A property that is checked, with the promise of docs/guarantees.md that it belongs to. */
public enum Invariant {
  /** Every acknowledged event has a result. */
  ACKNOWLEDGED_EVENTS_HAVE_RESULTS("P1"),
  /** An acknowledged event is ordered and synced on two nodes, which keep it while it is needed. */
  ACKNOWLEDGED_EVENTS_ARE_SAVED("P1"),
  /** After the loss of a disk, retained data regains its second copy by itself. */
  COPIES_ARE_REGAINED("P1"),
  /** Offsets are 0, 1, 2, ... with no gap or repeat. */
  OFFSETS_ARE_CONSECUTIVE("P2"),
  /** Only events that were sent have a result, and none has two. */
  EVENTS_HAVE_ONE_RESULT("P2"),
  /** No event of a refused request is ordered. */
  REFUSALS_SAVE_NOTHING("P2"),
  /** A result repeats the stream and the label of its event. */
  RESULTS_MATCH_EVENTS("P2"),
  /** Each sink serves every retained offset, with the bytes that the subscriber received. */
  SINKS_SERVE_SAME_BYTES("P2"),
  /** A subscription resumes at its committed position, and a released offset is an error. */
  RETENTION_FOLLOWS_POSITIONS("P2"),
  /** Opening a producer id stops its old instance, and both agree on what was committed. */
  OLD_INSTANCES_ARE_FENCED("P2"),
  /** Micro-batch numbers increase, and no micro-batch exceeds the job's size. */
  BATCHES_ARE_ORDERED("P3"),
  /** The results of one producer are in submission order, with none skipped. */
  PRODUCER_ORDER_IS_KEPT("P3"),
  /** An event sent after another was acknowledged is in a later micro-batch. */
  ORDER_FOLLOWS_ACKNOWLEDGEMENTS("P3"),
  /** The model version is the number of updates before the micro-batch. */
  MODEL_VERSION_IS_EXACT("P4"),
  /** With at most r processors of each group down, output pauses for at most 50 ms. */
  OUTPUT_HAS_NO_PAUSE("P5"),
  /** Output catches up without outside help. */
  OUTPUT_RESUMES("P5"),
  /** A prediction has the bits of the uncoded run, and is within 1e-9 of the formula. */
  PREDICTIONS_ARE_EXACT("P6"),
  /** The backlog stays within its bound: sources refuse, and consumed results are released. */
  BACKLOG_IS_BOUNDED("P7"),
  /** Under backpressure a request is refused instead of being left to wait. */
  REFUSALS_ARE_PROMPT("P7"),
  /** A flooding producer is refused before a steady one. */
  FLOOD_IS_REFUSED_FIRST("P7"),
  /** A node closes a connection that sent malformed input. */
  MALFORMED_INPUT_IS_REFUSED("P7"),
  /** Acknowledgements and output resume within 1 s of the failure of one node. */
  FAILOVER_IS_PROMPT("P8"),
  /** Acknowledgements catch up without outside help. */
  ACKNOWLEDGEMENTS_RESUME("P8"),
  /** No node exits by itself, as it would when out of memory, and each becomes healthy again. */
  NODES_RECOVER("P8"),
  /** No fault reaches a client as an error. */
  CLIENTS_SEE_NO_ERROR("P8");

  private final String promise;

  Invariant(String promise) {
    this.promise = promise;
  }

  public String getPromise() {
    return promise;
  }

  /** Throws {@link #createViolation} with {@code message} unless {@code condition} holds. */
  public void requireCondition(boolean condition, Supplier<String> message) {
    if (!condition) {
      throw createViolation(message.get());
    }
  }

  /** Returns the error for a run that ends at its first violation; see also {@link Violations}. */
  public AssertionError createViolation(String message) {
    return new AssertionError("%s %s is violated: %s".formatted(promise, this, message));
  }
}
