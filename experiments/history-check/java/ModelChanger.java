import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ModelSummary;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/** Updates the job, rolls the model back or freezes it briefly, about every 6 s. */
record ModelChanger(ClientConfig config, Path directory, RecordFile changes) {
  void applyChanges(AtomicBoolean isStopped) throws Exception {
    Random random = new Random(0);
    try (AdminClient admin = new AdminClient(config)) {
      while (!isStopped.get()) {
        Thread.sleep(2000 + random.nextInt(8000));
        switch (random.nextInt(4)) {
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
            long epoch = admin.fetchLatestJobFile().getJobEpoch();
            long jobIndex = 1 + epoch % (Integer.getInteger("jobCount") - 1);
            String job = Files.readString(directory.resolveSibling("job-" + jobIndex + ".json"));
            recordChange("job-update", jobIndex, admin.updateJob(job, epoch));
          }
        }
      }
    }
  }

  private void recordChange(String kind, long argument, ChangeResponse response) {
    changes.appendRecord(kind, argument, response.getBatch(), response.getFirstOffset());
  }
}
