package io.ecstream.cli.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The {@code state} object of a model file: what continues the training from that model.
 *
 * @param optimizerState in the order of the file's features
 * @param earlierJobsByEpoch the jobs whose columns a producer may still send. Each applies until
 *     the next
 */
public record TrainingState(
    long nextOffset,
    long jobEpoch,
    boolean isFrozen,
    OptimizerSettings optimizer,
    List<Double> optimizerState,
    Map<Long, Job> earlierJobsByEpoch) {
  private static final String EARLIER_JOBS_KEY = "earlier_jobs";
  private static final List<String> KEYS =
      List.of("next_offset", "job_epoch", "frozen", "optimizer", "optimizer_state");

  static TrainingState parseState(JsonNode state) {
    ModelFile.checkKeys(
        state, "state", Stream.concat(KEYS.stream(), Stream.of(EARLIER_JOBS_KEY)).toList());
    if (!KEYS.stream().allMatch(state::has)) {
      throw new IllegalArgumentException("state must have all of the keys " + KEYS);
    }
    List<Double> values = new ArrayList<>();
    for (JsonNode value : state.get("optimizer_state")) {
      values.add(ModelFile.getNumber(value, "state.optimizer_state[" + values.size() + "]"));
    }
    Map<Long, Job> earlierJobs = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : state.path(EARLIER_JOBS_KEY).properties()) {
      earlierJobs.put(Long.valueOf(entry.getKey()), JobFile.parseText(entry.getValue().asText()));
    }
    return new TrainingState(
        state.get("next_offset").asLong(),
        state.get("job_epoch").asLong(),
        state.get("frozen").asBoolean(),
        JobFile.parseOptimizerText(state.get("optimizer").toString()),
        values,
        earlierJobs);
  }

  void writeState(ObjectNode state) {
    state.put("next_offset", nextOffset).put("job_epoch", jobEpoch).put("frozen", isFrozen);
    state.putPOJO("optimizer", JobFile.toEntry(optimizer));
    optimizerState.forEach(state.putArray("optimizer_state")::add);
    earlierJobsByEpoch.forEach(
        (epoch, job) ->
            state.withObjectProperty(EARLIER_JOBS_KEY).put(epoch.toString(), JobFile.format(job)));
  }
}
