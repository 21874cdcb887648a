package io.ecstream.cli.job;

import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What the conversion of a model from {@code previous} to {@code next} discards or ignores. */
public record JobDifference(Job previous, Job next) {
  /** Returns the features of {@code next} that {@code previous} lacks. */
  public List<String> listAddedFeatures() {
    FeatureMapping mapping = createMapping();
    return IntStream.range(0, next.getFeatureCount())
        .filter(index -> mapping.findSourceIndex(index) == FeatureMapping.ABSENT)
        .mapToObj(index -> next.features().get(index).name())
        .toList();
  }

  List<String> listRemovedFeatures() {
    return new JobDifference(/* previous= */ next, /* next= */ previous).listAddedFeatures();
  }

  /** Returns whether both jobs have hashed weights, but {@code next} cannot take them over. */
  boolean resetsHashedWeights() {
    return previous.hasHashedColumns()
        && next.hasHashedColumns()
        && !previous.hasSameHashLayout(next);
  }

  /** Returns the notes for a job update that has replaced the job of {@code previousEpoch}. */
  List<String> listNotes(long previousEpoch) {
    List<String> notes =
        previous.equals(next)
            ? new ArrayList<>(List.of("the job equals the current one, so no prediction changes"))
            : listModelNotes(previousEpoch);
    if (!previous.challengers().isEmpty() && !next.challengers().isEmpty()) {
      notes.add("the challengers restart as copies of the served model");
    }
    return notes;
  }

  private List<String> listModelNotes(long previousEpoch) {
    List<String> notes = new ArrayList<>();
    if (!listRemovedFeatures().isEmpty()) {
      notes.add("discarded the weights of the removed features " + listRemovedFeatures());
    }
    if (resetsHashedWeights()) {
      notes.add(
          "discarded all hashed weights, since hash_bits, a keep_latest or label_scale changed");
    }
    if (previous.optimizer().type() != OptimizerSettings.Type.SGD
        && next.optimizer().type() == OptimizerSettings.Type.SGD) {
      notes.add("discarded the optimizer state, since sgd has none");
    } else if (previous.optimizer().type() == OptimizerSettings.Type.ADAPTIVE
        && next.optimizer().type() != OptimizerSettings.Type.ADAPTIVE) {
      notes.add("discarded the magnitudes of the features, since only adaptive uses them");
    }
    if (!notes.isEmpty()) {
      notes.add(
          "to undo this, update to the job of 'job show --epoch %d', then roll back to the version that 'model list' shows as 'before job update'"
              .formatted(previousEpoch));
    }
    if (changesIgnoredCoefficients()) {
      notes.add(
          "initial_model has no effect, except for the weights of added features; 'model import' sets coefficients");
    }
    if (next.optimizer().learningRate() == 0) {
      notes.add("optimizer.learning_rate is 0, so labels do not change the model");
    }
    return notes;
  }

  private boolean changesIgnoredCoefficients() {
    FeatureMapping mapping = createMapping();
    return next.initialIntercept() != previous.initialIntercept()
        || IntStream.range(0, next.getFeatureCount())
            .filter(index -> mapping.findSourceIndex(index) != FeatureMapping.ABSENT)
            .anyMatch(
                index ->
                    !next.initialWeights()
                        .get(index)
                        .equals(previous.initialWeights().get(mapping.findSourceIndex(index))));
  }

  private FeatureMapping createMapping() {
    return FeatureMapping.matchFeatures(previous.features(), next.features());
  }
}
