package io.ecstream.cli.csv;

/** The meaning of a label of -1. */
enum MinusOneLabel {
  /** Class 0 under the logistic loss, and the number -1 under the squared loss. */
  NEGATIVE,
  /** No label: the event is only scored. */
  MISSING
}
