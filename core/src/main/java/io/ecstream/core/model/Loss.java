package io.ecstream.core.model;

/** The loss that the model minimizes. */
public enum Loss {
  LOGISTIC,
  SQUARED
}
