package io.ecstream.bench.load;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.StartState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A running cluster, reached through the Java client with fresh producer ids. Nothing else may
 * produce to it meanwhile, because the checker cannot regenerate other events.
 */
public final class ClusterTarget implements LoadTarget {
  private final StartState startState;
  private final CommittingSubscriber subscriber;
  private final ClusterProducers producers;

  private ClusterTarget(StartState startState, Subscriber subscriber, ClusterProducers producers) {
    this.startState = startState;
    this.subscriber = new CommittingSubscriber(subscriber);
    this.producers = producers;
  }

  /**
   * Opens the producers, spread evenly over the sources, and subscribes at the current end.
   *
   * @param subscription must have consumed every earlier result, since the run advances it
   */
  public static ClusterTarget connect(
      ClusterConfig config,
      String subscription,
      List<Integer> producerIndexes,
      @Nullable Integer connectionCount)
      throws InterruptedException {
    StartState start = readStartState(config, subscription);
    ClientConfig clientConfig = ClientConfigs.create(config);
    Subscriber subscriber = Subscriber.seekToOffset(clientConfig, subscription, start.nextOffset());
    try {
      return new ClusterTarget(
          start, subscriber, ClusterProducers.open(clientConfig, producerIndexes, connectionCount));
    } catch (RuntimeException | InterruptedException e) {
      subscriber.close();
      throw e;
    }
  }

  @Override
  public StartState getStartState() {
    return startState;
  }

  @Override
  public Request prepareRequest(int producer, EventColumns events) {
    return producers.prepareRequest(producer, events);
  }

  @Override
  public List<ResultBatch> pollResults() throws InterruptedException {
    return subscriber.pollResults();
  }

  @Override
  public void close() {
    producers.close();
    subscriber.close();
  }

  private static StartState readStartState(ClusterConfig config, String subscription)
      throws InterruptedException {
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      long lag = admin.createSubscription(subscription, true).getLag();
      if (lag > 0) {
        throw new IllegalStateException(
            ("subscription '%s' has %d unconsumed results, which the benchmark would skip; consume"
                    + " them, delete the subscription, or name another with --subscription")
                .formatted(subscription, lag));
      }
      ExportModelResponse exported =
          admin.exportModel(ExportModelRequest.newBuilder().setIncludesJob(true).build());
      if (exported.getJobEpoch() != 0 || exported.getIsFrozen()) {
        throw new IllegalStateException(
            "the benchmark needs a cluster that trains its first job, but the job was updated or the model is frozen; use a new cluster");
      }
      if (config.job().optimizer().type() != OptimizerSettings.Type.SGD
          || config.job().hasHashedColumns()) {
        // The export lacks the optimizer state, and an import resets it to a known value.
        admin.importModel(exported.getCoefficients());
        exported = admin.exportModel();
      }
      Model model =
          ModelMessages.importModel(
              new Learner(config.job()),
              exported.getModelVersion(),
              exported.getCoefficients(),
              List.of());
      long nextOffset = admin.listSubscriptions().getNextOffset();
      return new StartState(nextOffset, exported.getModelVersion(), model);
    }
  }
}
