package io.ecstream.server.tables;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.server.runtime.MemoryAccount;

/** The heap that the hashed weights of a job take on a sink. */
public final class TableMemory {
  /** The arrays for scoring and for training. */
  private static final long ARRAY_BYTES_PER_WEIGHT = 16;

  /** The arrays that an import or rollback replaces, and two snapshots. */
  private static final long CHANGE_BYTES_PER_WEIGHT = 34;

  /** The arrays of a candidate, and one copy. */
  private static final long RESIDENT_BYTES_PER_CANDIDATE_WEIGHT = 24;

  /** An import or export with the optimizer state, and the table's snapshot. */
  private static final long TRANSFER_BYTES_PER_WEIGHT = 64;

  private TableMemory() {}

  /**
   * Returns the resident bytes that are charged. They leave room for one transfer on every heap
   * that admits the job; the rest of their upper bound is outside the account's capacity.
   */
  public static long computeChargedBytes(Learner learner, MemoryAccount memory) {
    long weightCount = countWeights(learner);
    long maxBytes =
        memory.getCapacityBytes()
            - weightCount * TRANSFER_BYTES_PER_WEIGHT
            - TableCache.MAX_EARLIER_BYTES;
    return Math.min(
        computeResidentBytes(learner), Math.max(weightCount * ARRAY_BYTES_PER_WEIGHT, maxBytes));
  }

  /** Returns the bytes without the earlier versions and the snapshots, which are counted. */
  private static long computeResidentBytes(Learner learner) {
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
