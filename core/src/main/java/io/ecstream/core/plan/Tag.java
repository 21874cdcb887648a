package io.ecstream.core.plan;

/** The kinds of work on a micro-batch, and the dependence relation between them. */
public enum Tag {
  /** Reads the model. */
  PREDICT,
  /** Replaces the model. */
  UPDATE;

  /** Returns whether the order of the two matters. The relation is symmetric. */
  public boolean dependsOn(Tag other) {
    return this == UPDATE || other == UPDATE;
  }
}
