package io.ecstream.cli.replay;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableMap;
import io.ecstream.core.model.Learner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The ways in which producers may have restarted within one micro-batch. Each is an array with a
 * job index per event, which never decreases for a producer. {@code run} must be at the start of
 * {@code batch} whenever a candidate is computed.
 *
 * @param startIndexes each producer's job index before the micro-batch; 0 if absent
 */
record RestartCandidates(
    ReplayedRun run, ResultBatch batch, Map<ProducerJobs, Integer> startIndexes) {
  private record Restart(ProducerJobs producer, int row, int jobIndex) {}

  /**
   * Returns first the restarts that the predictions require, and then adds ever more of those that
   * change only the training. If none gives the predictions, the one candidate shows the mismatch.
   */
  Iterable<int[]> listCandidates() {
    int[] requiredIndexes = new int[batch.events().size()];
    if (!assignJobIndexes(Map.of(), requiredIndexes)) {
      return List.<int[]>of(requiredIndexes);
    }
    List<Restart> restarts = listTrainingRestarts(requiredIndexes);
    int producerCount = (int) restarts.stream().map(Restart::producer).distinct().count();
    return FluentIterable.from(IntStream.rangeClosed(0, producerCount).boxed().toList())
        .transformAndConcat(restartCount -> combineRestarts(restarts, restartCount))
        .transform(
            minIndexesByRow -> {
              int[] jobIndexes = new int[requiredIndexes.length];
              assignJobIndexes(minIndexesByRow, jobIndexes);
              return jobIndexes;
            });
  }

  /**
   * Gives each event the lowest job index that has its prediction. Returns false at the first event
   * without one; the replay of {@code jobIndexes} then fails at that event.
   */
  private boolean assignJobIndexes(Map<Integer, Integer> minIndexesByRow, int[] jobIndexes) {
    Map<ProducerJobs, Integer> indexes = new HashMap<>(startIndexes);
    for (int row = 0; row < jobIndexes.length; row++) {
      ProducerJobs producer = batch.events().get(row).producerJobs();
      int jobIndex = indexes.merge(producer, minIndexesByRow.getOrDefault(row, 0), Math::max);
      jobIndexes[row] = jobIndex;
      while (!givesPrediction(row, jobIndex)) {
        if (++jobIndex >= countJobs(row)) {
          return false;
        }
      }
      jobIndexes[row] = jobIndex;
      indexes.put(producer, jobIndex);
    }
    return true;
  }

  /** While a feature's weight is 0, its value changes the gradient but not the prediction. */
  private List<Restart> listTrainingRestarts(int[] jobIndexes) {
    List<Restart> restarts = new ArrayList<>();
    for (int row = 0; row < jobIndexes.length; row++) {
      for (int jobIndex = jobIndexes[row] + 1; jobIndex < countJobs(row); jobIndex++) {
        if (!Double.isNaN(batch.results().get(row).label())
            && !standardizeRow(row, jobIndex).equals(standardizeRow(row, jobIndexes[row]))
            && givesPrediction(row, jobIndex)) {
          restarts.add(new Restart(batch.events().get(row).producerJobs(), row, jobIndex));
        }
      }
    }
    return restarts;
  }

  /** Returns each set of {@code restartCount} restarts of distinct producers, as indexes by row. */
  private static FluentIterable<Map<Integer, Integer>> combineRestarts(
      List<Restart> restarts, int restartCount) {
    if (restartCount == 0) {
      return FluentIterable.from(List.of(Map.of()));
    }
    return FluentIterable.from(restarts)
        .transformAndConcat(
            first -> {
              List<Restart> laterRestarts =
                  restarts.stream()
                      .filter(
                          later ->
                              later.row() > first.row()
                                  && !later.producer().equals(first.producer()))
                      .toList();
              return combineRestarts(laterRestarts, restartCount - 1)
                  .transform(
                      indexesByRow ->
                          ImmutableMap.<Integer, Integer>builder()
                              .put(first.row(), first.jobIndex())
                              .putAll(indexesByRow)
                              .buildOrThrow());
            });
  }

  private ByteBuffer standardizeRow(int row, int jobIndex) {
    Learner learner = run.advanceToBatch(batch.results().get(row).batch()).getLearner();
    return batch.events().get(row).standardizeFeatures(jobIndex, learner);
  }

  private boolean givesPrediction(int row, int jobIndex) {
    return ResultBatch.givesPrediction(
        run, batch.events().get(row), jobIndex, batch.results().get(row));
  }

  private int countJobs(int row) {
    long epoch = run.getEpochAtBatch(batch.results().get(row).batch());
    return batch.events().get(row).producerJobs().countJobs(epoch);
  }
}
