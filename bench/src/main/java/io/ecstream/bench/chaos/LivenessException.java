package io.ecstream.bench.chaos;

import io.ecstream.verify.check.Invariant;

/** A violation after which the run cannot continue. */
final class LivenessException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Invariant invariant;

  LivenessException(Invariant invariant, String message) {
    super(message);
    this.invariant = invariant;
  }

  Invariant getInvariant() {
    return invariant;
  }
}
