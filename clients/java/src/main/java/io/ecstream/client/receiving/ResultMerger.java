package io.ecstream.client.receiving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Merges inputs with disjoint, ascending results into one sequence in offset order. */
final class ResultMerger {
  /** The results of one reader that wait for those of another. */
  static final class Input {
    private static final long MAX_BYTES = 8L << 20;

    private final Queue<ResultRun> runs = new ArrayDeque<>();
    private long byteCount;

    /** The input gets no further result below this offset. */
    private long markOffset;

    void addResults(List<ResultRun> newRuns) {
      for (ResultRun run : newRuns) {
        runs.add(run);
        byteCount += run.heapBytes();
      }
    }

    void setMarkOffset(long offset) {
      markOffset = offset;
    }

    /** The input that the merge waits for is empty, so a full one can always be paused. */
    boolean isFull() {
      return byteCount >= MAX_BYTES;
    }

    private long getHeadOffset() {
      return runs.isEmpty() ? Long.MAX_VALUE : runs.element().firstOffset();
    }

    private ResultRun takeRun() {
      byteCount -= runs.element().heapBytes();
      return runs.remove();
    }
  }

  private final List<Input> inputs = new ArrayList<>();

  Input addInput() {
    Input input = new Input();
    inputs.add(input);
    return input;
  }

  void clearInputs() {
    inputs.clear();
  }

  /** Returns the lowest offset at which any input has or may get a result. */
  long findEarliestOffset() {
    Input earliest = findEarliestInput();
    return Math.min(findMarkOffset(), earliest == null ? Long.MAX_VALUE : earliest.getHeadOffset());
  }

  /**
   * Moves to {@code runs} the results that no other can precede: those that continue at {@code
   * firstOffset}, and with {@code isFiltered}, those below every input's mark. Returns the offset
   * that the merge has reached.
   */
  long takeResults(long firstOffset, boolean isFiltered, List<ResultRun> runs) {
    long skippableOffset = isFiltered ? findMarkOffset() : 0;
    long nextOffset = firstOffset;
    for (Input input = findEarliestInput();
        input != null && input.getHeadOffset() <= Math.max(nextOffset, skippableOffset);
        input = findEarliestInput()) {
      ResultRun run = input.takeRun();
      runs.add(run);
      nextOffset = run.getNextOffset();
    }
    return Math.max(nextOffset, skippableOffset);
  }

  private long findMarkOffset() {
    long markOffset = Long.MAX_VALUE;
    for (Input input : inputs) {
      markOffset = Math.min(markOffset, input.markOffset);
    }
    return markOffset;
  }

  private @Nullable Input findEarliestInput() {
    Input earliest = null;
    long earliestOffset = Long.MAX_VALUE;
    for (Input input : inputs) {
      if (input.getHeadOffset() < earliestOffset) {
        earliest = input;
        earliestOffset = input.getHeadOffset();
      }
    }
    return earliest;
  }
}
