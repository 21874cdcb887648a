package io.ecstream.server.simulation;

import java.util.function.Supplier;

/** What the simulation checks: the promises P1 to P8, and convergence once faults stop. */
enum Invariant {
  /** An acknowledged event is ordered and synced on two nodes, which keep it while it is needed. */
  P1_SAVED,
  /**
   * An event has one result, a refused attempt saves nothing, and retained offsets are readable.
   */
  P2_EXACTLY_ONCE,
  /** The order respects each producer's sequence and real time, and results follow it. */
  P3_ORDER,
  /** A micro-batch is scored with the updates of all earlier ones, and no others. */
  P4_EXACT_MODEL_VERSION,
  /** Output pauses for at most 50 ms while at most r processors of each group fail. */
  P5_NO_PAUSE,
  /** Predictions have the bits of the uncoded reference run. */
  P6_ACCURACY,
  /** The backlog stays below its bound; refusals are prompt and hit a flooding producer first. */
  P7_BACKPRESSURE,
  /** Acknowledgements and output resume within 1 s when one source, sink or controller fails. */
  P8_FAILOVER,
  /** Without faults, data regains two copies, everything is delivered and all space is released. */
  CONVERGENCE;

  void requireCondition(boolean condition, Supplier<String> violation) {
    if (!condition) {
      throw createViolation(violation.get());
    }
  }

  AssertionError createViolation(String violation) {
    return new AssertionError(this + " is violated: " + violation);
  }
}
