package io.ecstream.cli;

import io.ecstream.client.AdminClient;
import io.ecstream.client.Producer;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.testing.ProcessLogPrinter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A real cluster of code 2+1, for a job with the features x and y. Registered in a static field, it
 * serves all tests of the class. In an instance field, it serves one test.
 */
@SuppressWarnings("NullAway.Init") // JUnit calls startCluster before a test.
public final class SmallCluster implements BeforeAllCallback, BeforeEachCallback {
  public static final Job JOB =
      Job.withDefaults(List.of(new Feature("x", 0, 1), new Feature("y", 5, 2)));

  private TemporaryCluster temporary;
  private AdminClient admin;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    startCluster(context);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException, InterruptedException {
    startCluster(context);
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

  public long getBacklogBytes() throws InterruptedException {
    return admin.listSubscriptions().getBacklogBytes();
  }

  public long getPosition(String subscription) throws InterruptedException {
    return admin.listSubscriptions().getSubscriptionsList().stream()
        .filter(candidate -> candidate.getName().equals(subscription))
        .mapToLong(Subscription::getPosition)
        .findAny()
        .orElseThrow();
  }

  public Producer openProducer(String producerId) throws InterruptedException {
    return Producer.open(ClientConfigs.create(getCluster().getConfig()), producerId);
  }

  /**
   * Does nothing if an enclosing context has the cluster. When {@code context} ends, JUnit closes
   * the stored values in reverse order.
   */
  private void startCluster(ExtensionContext context) throws IOException, InterruptedException {
    ExtensionContext.Store store = context.getStore(ExtensionContext.Namespace.create(this));
    if (store.get("cluster") != null) {
      return;
    }
    temporary =
        new TemporaryCluster(
            Path.of(System.getProperty("java.io.tmpdir")),
            new ClusterSpec(JOB, 3, new CodeParameters(2, 1)),
            _ -> {});
    temporary.discardLogs();
    store.put("cluster", temporary);
    ProcessLogPrinter.addDirectory(temporary.getDirectory());
    try {
      temporary.startNodes();
    } catch (IOException | RuntimeException e) {
      ProcessLogPrinter.printLogs(context);
      throw e;
    }
    admin = new AdminClient(ClientConfigs.createAdmin(getCluster().getConfig()));
    store.put("admin", admin);
  }
}
