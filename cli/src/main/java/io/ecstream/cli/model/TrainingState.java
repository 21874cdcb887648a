package io.ecstream.cli.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.OptimizerSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code state} object of a model file: what continues the training from that model.
 *
 * @param optimizerState in the order of the file's features
 */
public record TrainingState(
    long nextOffset,
    long jobEpoch,
    boolean isFrozen,
    OptimizerSettings optimizer,
    List<Double> optimizerState) {
  private static final List<String> KEYS =
      List.of("next_offset", "job_epoch", "frozen", "optimizer", "optimizer_state");

  static TrainingState parseState(JsonNode state) {
    ModelFile.checkKeys(state, "state", KEYS);
    if (state.size() < KEYS.size()) {
      throw new IllegalArgumentException("state must have all of the keys " + KEYS);
    }
    List<Double> values = new ArrayList<>();
    for (JsonNode value : state.get("optimizer_state")) {
      values.add(ModelFile.getNumber(value, "state.optimizer_state[" + values.size() + "]"));
    }
    return new TrainingState(
        state.get("next_offset").asLong(),
        state.get("job_epoch").asLong(),
        state.get("frozen").asBoolean(),
        JobFile.parseOptimizerText(state.get("optimizer").toString()),
        values);
  }

  void writeState(ObjectNode state) {
    state.put("next_offset", nextOffset).put("job_epoch", jobEpoch).put("frozen", isFrozen);
    state.putPOJO("optimizer", JobFile.toEntry(optimizer));
    optimizerState.forEach(state.putArray("optimizer_state")::add);
  }
}
