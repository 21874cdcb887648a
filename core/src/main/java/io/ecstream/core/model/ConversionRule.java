package io.ecstream.core.model;

/** How much of a coefficient's optimizer state survives when its optimizer or scaling changes. */
public enum ConversionRule {
  /** Only the sum of squared gradients. Logs and results from before cluster version 6 need it. */
  SQUARED_SUMS,
  /** Every variable that both optimizers have. */
  WHOLE_STATE
}
