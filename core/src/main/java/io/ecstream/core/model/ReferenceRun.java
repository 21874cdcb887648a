package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;

/** The uncoded, sequential run of a job, whose bits every cluster reproduces. Thread-safe. */
public final class ReferenceRun {
  private final Learner learner;
  private Model model;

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
    double[] coefficients = model.getCoefficients();
    double[] margins = learner.computeMargins(coefficients, standardizedRows);
    model =
        learner.applyGradient(
            model, learner.computeGradient(coefficients, standardizedRows, labels, sampleWeights));
    return LittleEndian.decodeDoubles(learner.computePredictions(margins));
  }

  public synchronized void importCoefficients(double[] coefficients) {
    model = learner.importCoefficients(model, coefficients);
  }

  /** Returns the model that scores the next micro-batch. */
  public synchronized Model getModel() {
    return model;
  }
}
