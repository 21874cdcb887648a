package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;

/** The uncoded, sequential run of a job, whose bits every cluster reproduces. Thread-safe. */
public final class ReferenceRun {
  private Learner learner;
  private Model model;
  private boolean isFrozen;

  public ReferenceRun(Job job) {
    learner = new Learner(job);
    model = learner.createInitialModel();
  }

  /** Continues a run of {@code job} from {@code startModel}. */
  public ReferenceRun(Job job, Model startModel) {
    learner = new Learner(job);
    model = startModel;
  }

  /**
   * Returns the predictions of the current model for one micro-batch, and then updates the model if
   * a row is labelled. The arguments are those of {@link Learner#computeGradient}.
   */
  public synchronized double[] processBatch(
      ByteBuffer standardizedRows, ByteBuffer labels, ByteBuffer sampleWeights) {
    double[] margins = learner.computeMargins(model, standardizedRows);
    if (!isFrozen) {
      model = learner.updateModel(model, standardizedRows, labels, sampleWeights);
    }
    return LittleEndian.decodeDoubles(learner.computePredictions(margins));
  }

  public synchronized void importCoefficients(double[] coefficients) {
    model = learner.importCoefficients(model, coefficients);
  }

  /** Replaces the job, and converts the model to it. */
  public void updateJob(Job job) {
    updateJob(job, ConversionRule.WHOLE_STATE);
  }

  public synchronized void updateJob(Job job, ConversionRule rule) {
    Job previous = learner.getJob();
    previous.validateComputationSuccessor(job);
    learner = new Learner(job);
    restoreModel(model, previous, rule);
  }

  /** Replaces the job, and makes {@code promoted}, which belongs to it, the next version. */
  public synchronized void promoteModel(Model promoted, Job job) {
    learner = new Learner(job);
    restoreModel(promoted, job);
  }

  /** Makes {@code saved}, which belongs to {@code savedJob}, the next version. */
  public void restoreModel(Model saved, Job savedJob) {
    restoreModel(saved, savedJob, ConversionRule.WHOLE_STATE);
  }

  public synchronized void restoreModel(Model saved, Job savedJob, ConversionRule rule) {
    model = learner.convertModel(saved, savedJob, model.getVersion() + 1, rule);
  }

  /** Returns a run that continues from the current state, independently of this one. */
  public synchronized ReferenceRun copyRun() {
    ReferenceRun copy = new ReferenceRun(learner.getJob(), model.detachTable());
    copy.setFrozen(isFrozen);
    return copy;
  }

  public synchronized void setFrozen(boolean isFrozen) {
    this.isFrozen = isFrozen;
  }

  /** Returns the learner of the current job. */
  public synchronized Learner getLearner() {
    return learner;
  }

  /** Returns the model that scores the next micro-batch. */
  public synchronized Model getModel() {
    return model;
  }
}
