package io.ecstream.core.model;

/**
 * The formulas of docs/reference/model.md in plain float64 arithmetic, sharing no code with the
 * learner.
 */
final class TextbookLearner {
  final double[] coefficients;

  private final Job job;
  private final double[] squaredSums;
  private final double[] linearTerms;

  TextbookLearner(Job job) {
    this.job = job;
    coefficients = new double[job.getFeatureCount() + 1];
    squaredSums = new double[coefficients.length];
    linearTerms = new double[coefficients.length];
  }

  double[] processBatch(double[] rows, double[] labels, double[] sampleWeights) {
    int featureCount = job.getFeatureCount();
    double clip = job.optimizer().gradientClip();
    double[] predictions = new double[labels.length];
    double[] gradient = new double[coefficients.length];
    int labelledCount = 0;
    for (int row = 0; row < labels.length; row++) {
      double margin = coefficients[featureCount];
      double magnitude = 0;
      for (int column = 0; column < featureCount; column++) {
        margin += coefficients[column] * rows[row * featureCount + column];
        magnitude = Math.max(magnitude, Math.abs(rows[row * featureCount + column]));
      }
      predictions[row] = job.loss() == Loss.SQUARED ? margin : 1 / (1 + Math.exp(-margin));
      if (!Double.isNaN(labels[row])) {
        labelledCount++;
        double residual = Math.clamp(predictions[row] - labels[row], -100 * clip, 100 * clip);
        residual *= sampleWeights[row] * Math.min(1, clip / magnitude);
        for (int column = 0; column < featureCount; column++) {
          gradient[column] += residual * rows[row * featureCount + column];
        }
        gradient[featureCount] += residual;
      }
    }
    for (int index = 0; labelledCount > 0 && index <= featureCount; index++) {
      updateCoefficient(index, gradient[index], labelledCount);
    }
    return predictions;
  }

  private void updateCoefficient(int index, double gradient, int labelledCount) {
    boolean isIntercept = index == job.getFeatureCount();
    double rate = job.optimizer().learningRate();
    double l1 = isIntercept ? 0 : job.optimizer().l1();
    double l2 = isIntercept ? 0 : job.optimizer().l2();
    double regularized = gradient + labelledCount * l2 * coefficients[index];
    switch (job.optimizer().type()) {
      case SGD -> coefficients[index] -= rate * regularized;
      case ADAGRAD -> {
        squaredSums[index] += Math.pow(regularized, 2);
        coefficients[index] -= rate / (Math.sqrt(squaredSums[index]) + 1e-10) * regularized;
      }
      // For features whose unit is 1.
      case ADAPTIVE -> {
        squaredSums[index] =
            squaredSums[index] / (1 + labelledCount / 3e4) + Math.pow(regularized, 2);
        coefficients[index] -= rate / (Math.sqrt(squaredSums[index]) + 1e-10) * regularized;
      }
      case FTRL -> {
        double squaredSum = squaredSums[index] + Math.pow(gradient, 2);
        double sigma = (Math.sqrt(squaredSum) - Math.sqrt(squaredSums[index])) / rate;
        double linearTerm = linearTerms[index] + gradient - sigma * coefficients[index];
        squaredSums[index] = squaredSum;
        linearTerms[index] = linearTerm;
        coefficients[index] =
            Math.abs(linearTerm) <= l1
                ? 0
                : (Math.signum(linearTerm) * l1 - linearTerm)
                    / ((1 + Math.sqrt(squaredSum)) / rate + l2);
      }
    }
  }
}
