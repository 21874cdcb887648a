package io.ecstream.verify.check;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;

/**
 * The state of a cluster before the first checked result.
 *
 * @param model the coefficients and optimizer state; its own version is ignored
 */
public record StartState(long nextOffset, long modelVersion, Model model) {
  public static StartState createInitial(Job job) {
    return new StartState(0, 0, new Learner(job).createInitialModel());
  }
}
