import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.JobFileResponse;
import io.ecstream.protocol.v1.ModelSummary;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/** About every 6 s, updates the job, promotes a challenger, rolls back or freezes briefly. */
record ModelChanger(ClientConfig config, Path directory, RecordFile changes) {
  private static final String CHALLENGER = "fast";

  void applyChanges(AtomicBoolean isStopped) throws Exception {
    Random random = new Random(0);
    // A promotion removes the challenger from the job, and only a job update adds it again.
    boolean hasChallengers =
        Files.readString(directory.resolveSibling("job-0.json")).contains(CHALLENGER);
    try (AdminClient admin = new AdminClient(config)) {
      while (!isStopped.get()) {
        Thread.sleep(2000 + random.nextInt(8000));
        JobFileResponse latest = admin.fetchLatestJobFile();
        if (latest.getJobFile().contains(CHALLENGER) && random.nextInt(3) > 0) {
          promoteChallenger(admin, latest.getJobEpoch());
          continue;
        }
        switch (random.nextInt(hasChallengers ? 8 : 4)) {
          case 0 -> {
            recordChange("freeze", 0, admin.setModelFrozen(true));
            Thread.sleep(random.nextInt(1000));
            recordChange("unfreeze", 0, admin.setModelFrozen(false));
          }
          case 1 -> {
            // The last version of the list is the current one, which is not kept.
            List<ModelSummary> models = admin.listModels();
            int index = Math.max(0, models.size() - 2 - random.nextInt(3));
            long version = models.get(index).getModelVersion();
            recordChange("rollback", version, admin.rollBackModel(version));
          }
          default -> {
            long epoch = latest.getJobEpoch();
            long jobIndex = 1 + epoch % (Integer.getInteger("jobCount") - 1);
            String job = Files.readString(directory.resolveSibling("job-" + jobIndex + ".json"));
            recordChange("job-update", jobIndex, admin.updateJob(job, epoch));
          }
        }
      }
    }
  }

  private void promoteChallenger(AdminClient admin, long jobEpoch) throws InterruptedException {
    ChangeResponse response;
    try {
      response = admin.promoteModel(CHALLENGER, jobEpoch);
    } catch (UnknownOutcomeException e) {
      throw e;
    } catch (ClientException e) {
      // The challenger has restarted, and has not trained yet.
      IO.println("promotion refused: " + e.getMessage());
      return;
    }
    while (true) {
      for (ModelSummary model : admin.listModels()) {
        if (model.getNextBatch() == response.getBatch() + 1) {
          recordChange("promotion", model.getModelVersion(), response);
          return;
        }
      }
      Thread.sleep(200);
    }
  }

  private void recordChange(String kind, long argument, ChangeResponse response) {
    changes.appendRecord(kind, argument, response.getBatch(), response.getFirstOffset());
  }
}
