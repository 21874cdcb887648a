package io.ecstream.peer.flink.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.peer.flink.common.Settings;
import io.ecstream.peer.flink.job.TrainingJob;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;

/** Reads the state of the job from the JobManager's REST API. */
final class FlinkClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String jobPath;

  FlinkClient(String jobId) {
    jobPath = "/jobs/" + jobId;
  }

  /** Returns whether the job has completed a checkpoint and every TaskManager is registered. */
  boolean isReady() throws IOException {
    return getResource(jobPath).path("state").asText().equals("RUNNING")
        && getCheckpointCount("completed") > 0
        && getResource("/overview").path("taskmanagers").asInt()
            == Settings.getInt("TASK_MANAGER_COUNT");
  }

  /** Returns the number of checkpoints whose {@code outcome} is "completed" or "restored". */
  long getCheckpointCount(String outcome) throws IOException {
    return getResource(jobPath + "/checkpoints").path("counts").path(outcome).asLong();
  }

  /** Returns the resource id of the TaskManager that runs the trainer. */
  String findTrainerTaskManager() throws IOException {
    for (JsonNode vertex : getResource(jobPath).path("vertices")) {
      if (vertex.path("name").asText().contains(TrainingJob.TRAINER_NAME)) {
        String vertexPath = jobPath + "/vertices/" + vertex.path("id").asText();
        return getResource(vertexPath).at("/subtasks/0/taskmanager-id").asText();
      }
    }
    throw new IllegalStateException(jobPath + " has no vertex " + TrainingJob.TRAINER_NAME);
  }

  private static JsonNode getResource(String path) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + Settings.getString("REST_PORT") + path);
    try (InputStream input = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return JSON.readTree(input);
    }
  }
}
