package io.ecstream.cli.replay;

import com.google.common.collect.Sets;
import io.ecstream.cli.model.ModelFile;
import io.ecstream.cli.model.TrainingState;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.ReferenceRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A reference run that applies the changes of a {@link RunHistory} at their batch numbers. */
final class ReplayedRun {
  private interface Change {
    void applyChange(RunCandidate candidate, ConversionRule rule);
  }

  private final NavigableMap<Long, Change> changesByBatch = new TreeMap<>();
  private final NavigableMap<Long, Job> jobsByEpoch = new TreeMap<>();
  private final Map<Long, Long> lastBatchesByRollbackVersion = new HashMap<>();
  private final Set<Long> importBatches;
  private final NavigableMap<Long, Job> earlierJobsByEpoch = new TreeMap<>();
  private final List<RunCandidate> candidates = new ArrayList<>();
  private long nextChangeBatch;
  private long firstBatch;
  private long firstOffset;

  ReplayedRun(RunHistory history) throws IOException {
    Job firstJob = JobFile.read(history.jobFile);
    if (history.modelFile == null) {
      candidates.add(new RunCandidate(new ReferenceRun(firstJob)));
      jobsByEpoch.put(0L, firstJob);
    } else {
      candidates.add(new RunCandidate(startAtModel(history.modelFile, firstJob)));
    }
    NavigableMap<Long, Job> jobsByBatch = new TreeMap<>(Map.of(firstBatch - 1, firstJob));
    for (long batch :
        new TreeSet<>(Sets.union(history.jobUpdateFiles.keySet(), history.promotionFiles.keySet()))
            .tailSet(firstBatch)) {
      Path jobFile = history.jobUpdateFiles.get(batch);
      if (jobFile != null) {
        jobsByBatch.put(batch, addJobUpdate(batch, jobFile));
      }
      Path promotionFile = history.promotionFiles.get(batch);
      if (promotionFile != null) {
        jobsByBatch.put(batch, addPromotion(batch, promotionFile));
      }
    }
    for (Map.Entry<Long, Path> entry :
        new TreeMap<>(history.importFiles).tailMap(firstBatch).entrySet()) {
      Job job = jobsByBatch.floorEntry(entry.getKey()).getValue();
      addImport(entry.getKey(), entry.getValue(), job);
    }
    importBatches = Set.copyOf(history.importFiles.keySet());
    history.rollbackVersions.forEach(
        (batch, version) -> {
          lastBatchesByRollbackVersion.merge(version, batch, Math::max);
          addChange(
              batch,
              (run, rule) ->
                  run.rollBackModel(
                      batch,
                      version,
                      rule,
                      batch.equals(lastBatchesByRollbackVersion.get(version))));
        });
    history.freezeBatches.forEach(
        batch -> addChange(batch, (run, _) -> run.reference.setFrozen(true)));
    history.unfreezeBatches.forEach(
        batch -> addChange(batch, (run, _) -> run.reference.setFrozen(false)));
  }

  long getFirstOffset() {
    return firstOffset;
  }

  NavigableMap<Long, Job> getJobsByEpoch() {
    return jobsByEpoch;
  }

  /** Returns the jobs from before the start that the model file has. */
  NavigableMap<Long, Job> getEarlierJobsByEpoch() {
    return earlierJobsByEpoch;
  }

  /** Results do not record the job epoch of their producer. */
  String getEpochAdvice() {
    return jobsByEpoch.lastKey() == 0
        ? ""
        : "; if a producer started or restarted under an earlier job, pass --input-epoch FILE=EPOCH[,EPOCH@COUNT]"
            + (jobsByEpoch.firstKey() > 0 && earlierJobsByEpoch.isEmpty()
                ? ", and --earlier-job EPOCH=FILE if an earlier release exported --model"
                : "");
  }

  /**
   * Applies the changes before {@code batch}, and returns the runs that are to process it. They
   * differ only in their models, and the first has the rules of this release.
   */
  List<ReferenceRun> advanceToBatch(long batch) {
    completeVersion();
    for (Map.Entry<Long, Change> change = changesByBatch.ceilingEntry(nextChangeBatch);
        change != null && change.getKey() < batch;
        change = changesByBatch.ceilingEntry(nextChangeBatch)) {
      applyChange(change.getValue(), importBatches.contains(change.getKey()));
      nextChangeBatch = change.getKey() + 1;
      completeVersion();
    }
    return candidates.stream().map(candidate -> candidate.reference).toList();
  }

  /** Discards a run of {@link #advanceToBatch} that disagrees with the results. */
  void discardRun(ReferenceRun reference) {
    candidates.removeIf(candidate -> candidate.reference.equals(reference));
  }

  private ReferenceRun startAtModel(Path file, Job job) throws IOException {
    ModelFile.Content content = ModelFile.readModel(file, job);
    TrainingState state = content.state();
    if (state == null) {
      throw new IllegalArgumentException(
          file + " has no state; write it with 'ecstream model export --with-state'");
    }
    if (!state.optimizer().equals(job.optimizer())) {
      throw new IllegalArgumentException(
          "%s has another optimizer than --job; pass the job of 'ecstream job show --epoch %d'"
              .formatted(file, state.jobEpoch()));
    }
    firstBatch = content.nextBatch();
    firstOffset = state.nextOffset();
    jobsByEpoch.put(state.jobEpoch(), job);
    earlierJobsByEpoch.putAll(state.earlierJobsByEpoch());
    ReferenceRun run = new ReferenceRun(job, content.model());
    run.setFrozen(state.isFrozen());
    return run;
  }

  private void addImport(long batch, Path file, Job job) throws IOException {
    Model whole = ModelFile.readModel(file, job, ConversionRule.WHOLE_STATE).model();
    Model partial = ModelFile.readModel(file, job, ConversionRule.SQUARED_SUMS).model();
    addChange(
        batch,
        (run, rule) ->
            run.reference.restoreModel(rule == ConversionRule.WHOLE_STATE ? whole : partial, job));
  }

  /** Returns the new job. */
  private Job addJobUpdate(long batch, Path file) {
    Job job = JobFile.read(file);
    jobsByEpoch.put(jobsByEpoch.lastKey() + 1, job);
    addChange(batch, (run, rule) -> run.reference.updateJob(job, rule));
    return job;
  }

  /** Returns the new job, which is the preceding one with the optimizer of the file's state. */
  private Job addPromotion(long batch, Path file) throws IOException {
    Job previous = jobsByEpoch.lastEntry().getValue();
    ModelFile.Content content = ModelFile.readModel(file, previous);
    TrainingState state = content.state();
    if (state == null || content.nextBatch() != batch + 1) {
      throw new IllegalArgumentException(
          "%s is not the version that 'ecstream model list' shows as 'promotion at batch %d', or has no state; write it with 'ecstream model export --version VERSION --with-state'"
              .formatted(file, batch));
    }
    Job job = previous.withOptimizer(state.optimizer());
    // The first read has converted the state to the preceding optimizer.
    Model model = ModelFile.readModel(file, job).model();
    jobsByEpoch.put(jobsByEpoch.lastKey() + 1, job);
    addChange(batch, (run, _) -> run.reference.promoteModel(model, job));
    return job;
  }

  private void addChange(long batch, Change change) {
    if (batch >= firstBatch && changesByBatch.put(batch, change) != null) {
      throw new IllegalArgumentException(
          "two changes have batch %d; give each the number that it printed".formatted(batch));
    }
  }

  /** The command converts an import, so its rule is independent of the cluster version. */
  private void applyChange(Change change, boolean isImport) {
    for (RunCandidate candidate : List.copyOf(candidates)) {
      if (isImport || !candidate.isUpgraded) {
        RunCandidate copy = candidate.copyCandidate();
        change.applyChange(copy, ConversionRule.SQUARED_SUMS);
        candidates.add(copy);
      }
      change.applyChange(candidate, ConversionRule.WHOLE_STATE);
      candidate.isUpgraded |= !isImport;
    }
  }

  /** Merges equal candidates, and saves a version that a rollback needs. */
  private void completeVersion() {
    for (int index = candidates.size() - 1; index > 0; index--) {
      RunCandidate later = candidates.get(index);
      Optional<RunCandidate> equal =
          candidates.subList(0, index).stream().filter(later::hasSameState).findFirst();
      if (equal.isPresent()) {
        equal.get().isUpgraded &= later.isUpgraded;
        candidates.remove(index);
      }
    }
    if (lastBatchesByRollbackVersion.containsKey(
        candidates.getFirst().reference.getModel().getVersion())) {
      candidates.forEach(RunCandidate::saveRollbackTarget);
    }
  }
}
