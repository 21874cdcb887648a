package io.ecstream.verify.check;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.verify.workload.Workload;

/** What predictions are compared with. */
public enum ReferenceKind {
  /** See {@link FormulaReference}. */
  FORMULA,
  /** See {@link ExactReference}. */
  EXACT;

  /**
   * Returns {@link #FORMULA} for the default loss and optimizer, under which it is stable, unless a
   * column is hashed.
   */
  public static ReferenceKind selectDefault(Job job) {
    return job.loss() == Loss.LOGISTIC
            && job.optimizer().equals(OptimizerSettings.DEFAULTS)
            && !job.hasHashedColumns()
        ? FORMULA
        : EXACT;
  }

  Reference createReference(Workload workload, StartState start) {
    return switch (this) {
      case FORMULA -> new FormulaReference(workload, start.model().getCoefficients());
      case EXACT -> new ExactReference(workload, start.model());
    };
  }
}
