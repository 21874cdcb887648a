package io.ecstream.cli.replay;

import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.ReferenceRun;
import java.util.HashMap;
import java.util.Map;

/**
 * The state of a replay under one {@link ConversionRule} for each change so far. The rule depends
 * on the cluster version at that change, which results do not record.
 */
final class RunCandidate {
  private record RollbackTarget(Model model, Job job) {}

  final ReferenceRun reference;

  /** Whether a change has shown cluster version 6, which a cluster never leaves. */
  boolean isUpgraded;

  private final Map<Long, RollbackTarget> targetsByVersion = new HashMap<>();

  RunCandidate(ReferenceRun reference) {
    this.reference = reference;
  }

  RunCandidate copyCandidate() {
    RunCandidate copy = new RunCandidate(reference.copyRun());
    copy.targetsByVersion.putAll(targetsByVersion);
    copy.isUpgraded = isUpgraded;
    return copy;
  }

  /** Returns whether both compute the same results from here on. */
  boolean hasSameState(RunCandidate other) {
    return reference.getModel().equals(other.reference.getModel())
        && targetsByVersion.equals(other.targetsByVersion);
  }

  void saveRollbackTarget() {
    Model model = reference.getModel();
    targetsByVersion.computeIfAbsent(
        model.getVersion(),
        _ -> new RollbackTarget(model.detachTable(), reference.getLearner().getJob()));
  }

  /** The last rollback to a version releases it, so that candidates can become equal again. */
  void rollBackModel(long batch, long version, ConversionRule rule, boolean isLastUse) {
    RollbackTarget target =
        isLastUse ? targetsByVersion.remove(version) : targetsByVersion.get(version);
    if (target == null) {
      throw new IllegalArgumentException(
          "the replay has not computed version %d before the rollback at batch %d; pass a --model from before that version or after the rollback"
              .formatted(version, batch));
    }
    reference.restoreModel(target.model(), target.job(), rule);
  }
}
