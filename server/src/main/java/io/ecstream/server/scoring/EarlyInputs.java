package io.ecstream.server.scoring;

import io.ecstream.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What has arrived for micro-batches beyond this sink's window. Holders dispatch at the commit and
 * follow the faster sink, so their messages can precede this sink's metadata or progress. The
 * newest are kept, because a sink that is far behind skips to the other one's position.
 */
final class EarlyInputs {
  private static final int INPUT_OVERHEAD_BYTES = 256;

  private static final class Inputs {
    final List<Consumer<BatchTask>> handlers = new ArrayList<>();
    long byteCount;
  }

  private final TreeMap<Long, Inputs> inputsByBatch = new TreeMap<>();
  private final MemoryBudget budget;

  /** Takes over {@code budget} from the inputs of an earlier pipeline. */
  EarlyInputs(MemoryBudget budget) {
    this.budget = budget;
    budget.setBytes(0);
  }

  void addInput(long batch, int byteCount, Consumer<BatchTask> handler) {
    Inputs inputs = inputsByBatch.computeIfAbsent(batch, _ -> new Inputs());
    inputs.handlers.add(handler);
    inputs.byteCount += byteCount + INPUT_OVERHEAD_BYTES;
    budget.addBytes(byteCount + INPUT_OVERHEAD_BYTES);
    while (budget.getFreeBytes() < 0 && inputsByBatch.size() > 1) {
      budget.addBytes(-inputsByBatch.pollFirstEntry().getValue().byteCount);
    }
  }

  /** Passes {@code task} to the handlers of its micro-batch, and drops those of earlier ones. */
  void applyInputs(BatchTask task) {
    while (!inputsByBatch.isEmpty() && inputsByBatch.firstKey() <= task.entry.getBatch()) {
      boolean isOwn = inputsByBatch.firstKey() == task.entry.getBatch();
      Inputs inputs = inputsByBatch.pollFirstEntry().getValue();
      budget.addBytes(-inputs.byteCount);
      if (isOwn) {
        inputs.handlers.forEach(handler -> handler.accept(task));
      }
    }
  }
}
