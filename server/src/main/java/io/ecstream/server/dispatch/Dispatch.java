package io.ecstream.server.dispatch;

import com.google.common.base.Preconditions;
import io.ecstream.core.model.Learner;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Trainer;
import java.util.List;

/**
 * Consecutive micro-batches of one job and one sink pair that a holder sends together.
 *
 * @param processorIds piece i of each micro-batch goes to the processor at index i; empty if no
 *     pieces are sent
 * @param isEarly whether it precedes the commit; its entries are then numbered from 0
 */
record Dispatch(
    long id,
    List<OrderedBatch> entries,
    Learner learner,
    Trainer trainer,
    List<String> processorIds,
    DispatchSinks sinks,
    boolean isEarly) {

  Dispatch {
    OrderedBatch first = entries.getFirst();
    OrderedBatch last = entries.getLast();
    Preconditions.checkArgument(
        last.getBatch() - first.getBatch() == entries.size() - 1
            && last.getJobEpoch() == first.getJobEpoch()
            && last.getSinkPair() == first.getSinkPair(),
        "the entries %s to %s of a dispatch are not consecutive, or differ in job or sink pair",
        first.getBatch(),
        last.getBatch());
  }

  int getSinkPair() {
    return entries.getFirst().getSinkPair();
  }

  long getFirstBatch() {
    return entries.getFirst().getBatch();
  }

  long getEndBatch() {
    return entries.getLast().getBatch() + 1;
  }
}
