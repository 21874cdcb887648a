package io.ecstream.server.simulation;

/** A fault that has begun, and the action that ends it. */
record Fault(String description, Runnable repair) {
  /** Returns a fault that is over at once. */
  static Fault createInstant(String description) {
    return new Fault(description, () -> {});
  }
}
