package io.ecstream.core.plan;

/** Where the serial update chain runs. Every plan gives the same bits. */
public enum Plan {
  /** Processors compute partial gradients; each update costs one round trip. */
  CODED,
  /** The sink receives the labelled rows in advance and computes the gradients itself. */
  LOOKAHEAD,
  /** {@link #CODED} while it has spare capacity, else {@link #LOOKAHEAD}. */
  AUTO
}
