package io.ecstream.verify.check;

/** Computes the expected predictions of successive micro-batches. Not thread-safe. */
interface Reference {
  /** Returns the prediction of each event, and then trains on the labelled ones. */
  double[] processBatch(long[] eventIds);

  boolean acceptsPrediction(double actual, double expected);
}
