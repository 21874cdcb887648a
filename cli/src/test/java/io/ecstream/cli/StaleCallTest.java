package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.client.UnknownSubscriptionException;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Calls that were made for an earlier state of a real cluster. The gRPC stubs call the first sink,
 * and send no token that release 0.3.0 lacks.
 */
@Timeout(300)
@Tag("process")
class StaleCallTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final ClientConfig config = ClientConfigs.create(cluster.getCluster().getConfig());
  private final AdminClient admin =
      new AdminClient(new ClientConfig(List.of(), List.of(config.sinkAddresses().getLast())));
  private final ManagedChannel channel =
      Grpc.newChannelBuilder(config.sinkAddresses().getFirst(), InsecureChannelCredentials.create())
          .build();
  private final ResultsGrpc.ResultsBlockingStub results = ResultsGrpc.newBlockingStub(channel);
  private final AdminGrpc.AdminBlockingStub adminStub = AdminGrpc.newBlockingStub(channel);

  @AfterEach
  void closeClients() {
    channel.shutdownNow();
    admin.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriberCannotUseASubscriptionThatWasCreatedAgain(boolean hasFilter) throws Exception {
    String name = "north-" + hasFilter;
    var creation = CreateSubscriptionRequest.newBuilder().setName(name).setStartAtEnd(true);
    if (hasFilter) {
      creation.setFilter(StreamFilter.newBuilder().addNames("a"));
    }
    admin.createSubscription(creation.build());
    produceEvent();
    try (Subscriber subscriber = Subscriber.open(config, name)) {
      assertThat(subscriber.poll(Duration.ofMinutes(2))).hasSize(1);
      long position = replaceSubscription(name);

      assertThatThrownBy(() -> subscriber.commit(subscriber.getNextOffset()))
          .isInstanceOf(UnknownSubscriptionException.class);
      assertThatThrownBy(() -> subscriber.poll(Duration.ofMinutes(2)))
          .isInstanceOf(UnknownSubscriptionException.class);
      assertThat(cluster.getPosition(name)).isEqualTo(position);
    }
  }

  @Test
  void callWithoutATokenAppliesToTheSubscriptionThatItsConnectionOpened() throws Exception {
    admin.createSubscription("south", false);
    produceEvent();
    SubscribeRequest request = SubscribeRequest.newBuilder().setSubscription("south").build();
    results.subscribe(request).next();
    long position = replaceSubscription("south");

    CommitPositionRequest commit = createCommit("south");
    assertThatThrownBy(() -> results.commitPosition(commit)).hasMessageContaining("created again");
    SubscribeRequest continuation =
        request.toBuilder().setFirstOffset(commit.getNextOffset()).setFilterHash(0).build();
    assertThatThrownBy(() -> results.subscribe(continuation).next())
        .hasMessageContaining("created again");
    assertThat(cluster.getPosition("south")).isEqualTo(position);

    results.subscribe(request).next();
    assertThat(results.commitPosition(commit).getPosition()).isEqualTo(commit.getNextOffset());
  }

  @Test
  void callWithoutATokenIsRefusedOnAConnectionThatHasNotOpenedTheSubscription() throws Exception {
    admin.createSubscription("west", false);
    produceEvent();
    CommitPositionRequest commit = createCommit("west");
    long position = replaceSubscription("west");
    SubscribeRequest continuation =
        SubscribeRequest.newBuilder()
            .setSubscription("west")
            .setFirstOffset(commit.getNextOffset())
            .setFilterHash(0)
            .build();

    assertThatThrownBy(() -> results.subscribe(continuation).next())
        .hasMessageContaining("expected_creation_token is absent");
    assertThatThrownBy(() -> results.commitPosition(commit))
        .hasMessageContaining("expected_creation_token is absent");
    assertThat(cluster.getPosition("west")).isEqualTo(position);
  }

  @Test
  void subscriberContinuesOnlyWithTheHistoryTokenOfThisCluster() throws Exception {
    admin.createSubscription("east", true);
    produceEvent();
    try (Subscriber subscriber = Subscriber.open(config, "east")) {
      assertThat(subscriber.poll(Duration.ofMinutes(2))).hasSize(1);
      long offset = subscriber.getNextOffset();
      HistoryToken.Builder foreignToken = HistoryToken.newBuilder().setEndOffset(offset);

      Subscriber.open(config, "east", offset, subscriber.getHistoryToken()).close();
      assertThat(subscriber.getHistoryToken()).startsWith(offset + ":");
      assertThatThrownBy(
              () -> Subscriber.open(config, "east", offset, offset + ":0000000000000000"))
          .hasMessageContaining("restored from a backup");
      CommitPositionRequest commit =
          createCommit("east").toBuilder().setHistoryToken(foreignToken).build();
      assertThatThrownBy(() -> results.commitPosition(commit))
          .hasMessageContaining("restored from a backup");
    }
  }

  @Test
  void pausedSinkAppliesNoCallThatItsClientHasAbandoned() throws Exception {
    admin.createSubscription("committed", false);
    admin.createSubscription("deleted", false);
    produceEvent();
    CommitPositionRequest commit = createCommit("committed");
    long nextBatch =
        results.listSubscriptions(ListSubscriptionsRequest.getDefaultInstance()).getNextBatch();
    long position;
    cluster.getCluster().pauseNodes(List.of("sink-0"));
    try {
      assertTimesOut(
          () -> results.withDeadlineAfter(300, TimeUnit.MILLISECONDS).commitPosition(commit));
      assertTimesOut(
          () ->
              createTimedStub()
                  .createSubscription(
                      CreateSubscriptionRequest.newBuilder().setName("created").build()));
      assertTimesOut(
          () ->
              createTimedStub()
                  .deleteSubscription(
                      DeleteSubscriptionRequest.newBuilder().setName("deleted").build()));
      assertTimesOut(
          () ->
              createTimedStub()
                  .freezeModel(
                      FreezeModelRequest.newBuilder().setIsFrozen(true).setChangeToken(1).build()));
      position = replaceSubscription("committed");
      replaceSubscription("deleted");
    } finally {
      cluster.getCluster().resumeNodes(List.of("sink-0"));
    }

    // The second read follows any command that the calls have submitted after their own read.
    results.listSubscriptions(ListSubscriptionsRequest.getDefaultInstance());
    var state = results.listSubscriptions(ListSubscriptionsRequest.getDefaultInstance());
    assertThat(state.getSubscriptionsList())
        .extracting(Subscription::getName)
        .contains("deleted")
        .doesNotContain("created");
    assertThat(state.getNextBatch()).isEqualTo(nextBatch);
    assertThat(cluster.getPosition("committed")).isEqualTo(position);
  }

  @Test
  void refusedRollbackIsNotAppliedOnceItsVersionExists() throws Exception {
    long nextVersion = admin.exportModel().getModelVersion() + 1;
    RollBackModelRequest request =
        RollBackModelRequest.newBuilder().setModelVersion(nextVersion).setChangeToken(2).build();
    assertThatThrownBy(() -> adminStub.rollBackModel(request)).hasMessageContaining("keeps no");
    admin.rollBackModel(0);

    assertThatThrownBy(() -> adminStub.rollBackModel(request))
        .hasMessageContaining("earlier attempt");
    assertThat(admin.exportModel().getModelVersion()).isEqualTo(nextVersion);
  }

  /** Returns the position of the new subscription, which has unconsumed results. */
  private long replaceSubscription(String name) throws InterruptedException {
    admin.deleteSubscription(name);
    Subscription created = admin.createSubscription(name, false);
    assertThat(created.getLag()).isPositive();
    return created.getPosition();
  }

  private AdminGrpc.AdminBlockingStub createTimedStub() {
    return adminStub.withDeadlineAfter(300, TimeUnit.MILLISECONDS);
  }

  private static void assertTimesOut(Runnable call) {
    assertThatThrownBy(call::run).hasMessageContaining("DEADLINE_EXCEEDED");
  }

  private static CommitPositionRequest createCommit(String name) throws InterruptedException {
    return CommitPositionRequest.newBuilder()
        .setSubscription(name)
        .setNextOffset(cluster.countEvents())
        .build();
  }

  private static void produceEvent() throws Exception {
    EventColumnsBuilder events = new EventColumnsBuilder();
    events.addEvent(Event.createUnlabelled("a", 1, 0, 0));
    try (Producer producer = cluster.openProducer("producer")) {
      producer.send(events.takeColumns()).get();
    }
  }
}
