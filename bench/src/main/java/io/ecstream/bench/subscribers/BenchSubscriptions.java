package io.ecstream.bench.subscribers;

import io.ecstream.bench.load.TaskGroup;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates subscriptions with fresh names at the end of the results, and deletes them at close. */
final class BenchSubscriptions implements AutoCloseable {
  private static final int CONCURRENT_CALL_COUNT = 16;

  private interface IndexedTask {
    void run(int index) throws InterruptedException;
  }

  private final AdminClient admin;
  private final ClientConfig clientConfig;
  private final SubscriberSpec spec;
  private final String prefix = "bench-" + UUID.randomUUID().toString().substring(0, 8);
  private final Queue<String> createdNames = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Subscriber> subscribers = new ConcurrentHashMap<>();

  BenchSubscriptions(ClusterConfig config, SubscriberSpec spec) {
    this.spec = spec;
    clientConfig = ClientConfigs.create(config);
    admin = new AdminClient(ClientConfigs.createAdmin(config));
  }

  /** Each subscriber has its own connections, as if it were a process of its own. */
  void openSubscribers(StreamAssignment assignment)
      throws InterruptedException, ExecutionException {
    if (spec.usesShards()) {
      createSubscription(
          CreateSubscriptionRequest.newBuilder().setName(prefix).setShardCount(spec.count()));
    }
    runConcurrently(
        spec.count(),
        index ->
            subscribers.put(
                index,
                spec.usesShards()
                    ? Subscriber.openShard(clientConfig, prefix, index)
                    : openFiltered(index, assignment)));
  }

  Subscriber getSubscriber(int index) {
    return Objects.requireNonNull(subscribers.get(index));
  }

  @Override
  public void close() throws ExecutionException {
    try (admin) {
      Subscriber[] opened = subscribers.values().toArray(Subscriber[]::new);
      runConcurrently(opened.length, index -> opened[index].close());
      runConcurrently(createdNames.size(), _ -> admin.deleteSubscription(createdNames.remove()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Subscriber openFiltered(int index, StreamAssignment assignment)
      throws InterruptedException {
    String name = prefix + "-" + index;
    createSubscription(
        CreateSubscriptionRequest.newBuilder()
            .setName(name)
            .setFilter(StreamFilter.newBuilder().addAllNames(assignment.listStreams(index))));
    return Subscriber.open(clientConfig, name);
  }

  private void createSubscription(CreateSubscriptionRequest.Builder request)
      throws InterruptedException {
    createdNames.add(admin.createSubscription(request.setStartAtEnd(true).build()).getName());
  }

  /** A failure starts no further task, but lets the running ones record what they have created. */
  private static void runConcurrently(int taskCount, IndexedTask task)
      throws InterruptedException, ExecutionException {
    AtomicInteger nextIndex = new AtomicInteger();
    try (TaskGroup threads = new TaskGroup()) {
      for (int thread = 0; thread < CONCURRENT_CALL_COUNT; thread++) {
        threads.startTask(
            "subscription-call",
            () -> {
              try {
                for (int index = nextIndex.getAndIncrement();
                    index < taskCount;
                    index = nextIndex.getAndIncrement()) {
                  task.run(index);
                }
              } finally {
                nextIndex.set(taskCount);
              }
            });
      }
      threads.joinTasks();
    }
  }
}
