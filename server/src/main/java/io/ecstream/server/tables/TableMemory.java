package io.ecstream.server.tables;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;

/** The heap that the hashed weights of a job take on a sink. */
public final class TableMemory {
  /** The arrays for scoring and for training. */
  private static final long ARRAY_BYTES_PER_WEIGHT = 16;

  /** The arrays that an import or rollback replaces, and two snapshots. */
  private static final long CHANGE_BYTES_PER_WEIGHT = 34;

  /** The arrays of a candidate, and one copy. */
  private static final long RESIDENT_BYTES_PER_CANDIDATE_WEIGHT = 24;

  private TableMemory() {}

  /** Returns the bytes without the earlier versions and the snapshots, which are counted. */
  static long computeResidentBytes(Learner learner) {
    int candidateCount = countCandidates(learner.getJob());
    int trainingThreadCount = candidateCount == 0 ? 1 : 2;
    return countWeights(learner)
            * (ARRAY_BYTES_PER_WEIGHT + candidateCount * RESIDENT_BYTES_PER_CANDIDATE_WEIGHT)
        + trainingThreadCount * learner.boundHashedGradientBytes();
  }

  /** Returns the bytes that a sink needs beside its result index. */
  public static long computePeakBytes(Learner learner) {
    return learner.hasHashedColumns()
        ? computeResidentBytes(learner)
            + countWeights(learner) * CHANGE_BYTES_PER_WEIGHT
            + TableCache.MAX_EARLIER_BYTES
        : 0;
  }

  /** With challengers, the job's optimizer trains beside them. */
  static int countCandidates(Job job) {
    return job.challengers().isEmpty() ? 0 : job.challengers().size() + 1;
  }

  private static long countWeights(Learner learner) {
    return learner.hasHashedColumns() ? 1L << learner.getJob().hashing().bits() : 0;
  }
}
