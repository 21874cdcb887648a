package io.ecstream.bench.check;

/** A property that is checked, with the promise of docs/guarantees.md that it belongs to. */
public enum Invariant {
  /** Every acknowledged event has a result. */
  ACKNOWLEDGED_EVENTS_HAVE_RESULTS("P1"),
  /** Offsets are 0, 1, 2, ... with no gap or repeat. */
  OFFSETS_ARE_CONSECUTIVE("P2"),
  /** Only events that were sent have a result, and none has two. */
  EVENTS_HAVE_ONE_RESULT("P2"),
  /** A result repeats the stream and the label of its event. */
  RESULTS_MATCH_EVENTS("P2"),
  /** Micro-batch numbers increase, and no micro-batch exceeds the job's size. */
  BATCHES_ARE_ORDERED("P3"),
  /** The results of one producer are in submission order, with none skipped. */
  PRODUCER_ORDER_IS_KEPT("P3"),
  /** The model version is the number of updates before the micro-batch. */
  MODEL_VERSION_IS_EXACT("P4"),
  /** Every event that was sent is acknowledged and has a result, without outside help. */
  OUTPUT_RESUMES("P5"),
  /** A prediction has the bits of the uncoded run. */
  PREDICTIONS_ARE_EXACT("P6");

  private final String promise;

  Invariant(String promise) {
    this.promise = promise;
  }

  public String getPromise() {
    return promise;
  }
}
