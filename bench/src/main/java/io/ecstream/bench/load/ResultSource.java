package io.ecstream.bench.load;

import io.ecstream.protocol.v1.ResultBatch;
import java.util.List;

/** Delivers results to one thread. */
public interface ResultSource {
  /** Returns the next results as soon as there are any, or none after a short timeout. */
  List<ResultBatch> pollResults() throws InterruptedException;
}
