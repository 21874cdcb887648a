package io.ecstream.core.plan;

/** Where the serial update chain runs. Every plan gives the same bits. */
public enum Plan {
  /** Processors compute partial gradients; each update costs one round trip. */
  CODED,
  /** The sink receives the labelled rows in advance and computes the gradients itself. */
  LOOKAHEAD,
  /** A holder trains on the rows that it has, and passes the model to the next holder. */
  HANDOFF,
  /** {@link PlanSelector} chooses one of the others for each dispatch. */
  AUTO
}
