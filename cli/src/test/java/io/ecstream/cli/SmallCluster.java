package io.ecstream.cli;

import io.ecstream.client.AdminClient;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A real cluster of code 2+1, for a job with the features x and y. */
public final class SmallCluster implements Closeable {
  public static final Job JOB =
      Job.withDefaults(List.of(new Feature("x", 0, 1), new Feature("y", 5, 2)));

  private final TemporaryCluster temporary;
  private final AdminClient admin;

  public SmallCluster(Path directory) throws IOException, InterruptedException {
    temporary =
        new TemporaryCluster(directory, new ClusterSpec(JOB, 3, new CodeParameters(2, 1)), _ -> {});
    temporary.startNodes();
    admin = new AdminClient(ClientConfigs.createAdmin(temporary.getCluster().getConfig()));
  }

  public LocalCluster getCluster() {
    return temporary.getCluster();
  }

  public String getConfigOption() {
    return "--config=" + temporary.getCluster().getConfigFile();
  }

  public long countEvents() throws InterruptedException {
    return admin.listSubscriptions().getNextOffset();
  }

  public long getPosition(String subscription) throws InterruptedException {
    return admin.listSubscriptions().getSubscriptionsList().stream()
        .filter(candidate -> candidate.getName().equals(subscription))
        .mapToLong(Subscription::getPosition)
        .findAny()
        .orElseThrow();
  }

  @Override
  public void close() throws IOException {
    admin.close();
    temporary.close();
  }
}
