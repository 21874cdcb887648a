package io.ecstream.server.simulation;

/** A client of the Admin service. */
interface Administrator {
  /** Starts no further change. */
  void stop();

  /** Returns whether every change has its answer. */
  boolean isFinished();
}
