package io.ecstream.client;

import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Reads results in offset order, without a gap or a repeat, from whichever sink has them first. One
 * thread polls; any thread may commit or close.
 *
 * <p>Results are retained until they are committed. Commit an offset only after the results below
 * it are durable on your side. For exactly-once output, store the next offset and the history token
 * atomically with the output and reopen with them.
 *
 * <p>A subscription with a stream filter returns only the matching results, with their global
 * offsets. The cluster advances its position past the others.
 *
 * <p>A shard is read like a filtered subscription, by one subscriber at a time. Once another has
 * opened it, polls and commits fail with {@link SubscriberFencedException}.
 *
 * <p>Once the subscription is deleted, polls and commits fail with {@link
 * UnknownSubscriptionException}, even if another one of its name has been created.
 */
public final class Subscriber implements AutoCloseable {
  private final NodeChannels channels;
  private final SubscribeSession session;
  private final PositionCommitter committer;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Object closeLock = new Object();
  private volatile long nextOffset;

  /** Written before {@link #nextOffset} and read after it, so it names at least those results. */
  private volatile HistoryToken historyToken = HistoryToken.getDefaultInstance();

  private Subscriber(ClientConfig config, SubscribeRequest request) {
    this.channels = new NodeChannels("sink", config.sinkAddresses(), config);
    this.session = new SubscribeSession(channels, request);
    this.committer =
        new PositionCommitter(
            channels,
            config.timeout(),
            request.getSubscription(),
            () -> session.getAcceptance().join(),
            session::recordFencing);
    channels.setTickListener(
        () -> {
          session.handleTick();
          if (request.getReaderToken() != 0 && session.isBackedUp()) {
            committer.checkReaderToken(channels.getClockMillis());
          }
        });
  }

  /**
   * Opens {@code subscription} at its committed position.
   *
   * @throws UnknownSubscriptionException if it does not exist
   */
  public static Subscriber open(ClientConfig config, String subscription)
      throws InterruptedException {
    return openSubscriber(config, new SubscriptionPart(subscription).toRequest().build());
  }

  /**
   * Fences the previous reader of a shard, and opens the shard at its committed position.
   *
   * @throws UnknownSubscriptionException if {@code subscription} does not exist
   * @throws ClientException if it has no shard {@code shardIndex}
   */
  public static Subscriber openShard(ClientConfig config, String subscription, int shardIndex)
      throws InterruptedException {
    return openSubscriber(config, openPart(config, subscription, shardIndex).toRequest().build());
  }

  /**
   * Fences the previous reader of a shard, and continues as {@link #open(ClientConfig, String,
   * long, String)} does.
   */
  public static Subscriber openShard(
      ClientConfig config,
      String subscription,
      int shardIndex,
      long firstOffset,
      String historyToken)
      throws InterruptedException {
    // Invalid arguments must not fence the previous reader.
    SubscribeRequest.Builder request =
        createRequest(new SubscriptionPart(subscription), firstOffset)
            .setHistoryToken(HistoryTokens.parseToken(historyToken));
    request.mergeFrom(openPart(config, subscription, shardIndex).toRequest().build());
    return openSubscriber(config, request.build());
  }

  /**
   * Continues at the {@link #getNextOffset} of an earlier subscriber, without its history token.
   *
   * @throws UnknownSubscriptionException if {@code subscription} does not exist
   * @throws OffsetReleasedException if {@code firstOffset} is no longer retained
   * @throws ClientException if {@code firstOffset} is past the subscription's last commit, and only
   *     the token could show that no restore from a backup has replaced the results below it
   */
  public static Subscriber open(ClientConfig config, String subscription, long firstOffset)
      throws InterruptedException {
    return open(config, subscription, firstOffset, "");
  }

  /**
   * Continues at the {@link #getNextOffset} and {@link #getHistoryToken} of an earlier subscriber.
   *
   * @throws UnknownSubscriptionException if {@code subscription} does not exist
   * @throws OffsetReleasedException if {@code firstOffset} is no longer retained
   * @throws ClientException if a restore from a backup has discarded results that it had read
   */
  public static Subscriber open(
      ClientConfig config, String subscription, long firstOffset, String historyToken)
      throws InterruptedException {
    return open(config, new SubscriptionPart(subscription), firstOffset, historyToken);
  }

  /**
   * Like {@link #open(ClientConfig, String, long, String)}. With several shards, the subscriber
   * returns all their results from {@code firstOffset} on, and a commit applies to each.
   */
  public static Subscriber open(
      ClientConfig config, SubscriptionPart part, long firstOffset, String historyToken)
      throws InterruptedException {
    return openSubscriber(
        config,
        createRequest(part, firstOffset)
            .setHistoryToken(HistoryTokens.parseToken(historyToken))
            .build());
  }

  /**
   * Opens {@code subscription} at {@code firstOffset}, and skips the results below it, whichever
   * they are. Do not use this to continue an earlier subscriber, since it detects no restore.
   *
   * @throws UnknownSubscriptionException if {@code subscription} does not exist
   * @throws OffsetReleasedException if {@code firstOffset} is no longer retained
   */
  public static Subscriber seekToOffset(ClientConfig config, String subscription, long firstOffset)
      throws InterruptedException {
    return seekToOffset(config, new SubscriptionPart(subscription), firstOffset);
  }

  /** Like {@link #seekToOffset(ClientConfig, String, long)}. */
  public static Subscriber seekToOffset(
      ClientConfig config, SubscriptionPart part, long firstOffset) throws InterruptedException {
    return openSubscriber(config, createRequest(part, firstOffset).setSeek(true).build());
  }

  /**
   * Waits up to {@code timeout} for results, and returns all that have arrived. While no sink is
   * reachable it returns empty lists and keeps reconnecting.
   *
   * @throws EventsSkippedException if the next events have no results. The next poll continues
   *     after them
   * @throws ClientException if the subscription was deleted, the next offset was released, a
   *     restore has discarded polled results, or every sink belongs to another cluster
   */
  public List<ResultColumns> poll(Duration timeout) throws InterruptedException {
    channels.checkMayBlock();
    session.checkFencing();
    ResultQueue.PolledResults results =
        session.getQueue().takeBatches(TimeUnit.NANOSECONDS.convert(timeout));
    session.checkFencing();
    if (results.nextOffset() > nextOffset) {
      historyToken = results.historyToken();
      nextOffset = results.nextOffset();
    }
    if (results.skippedRange() != null) {
      throw new EventsSkippedException(results.skippedRange());
    }
    return results.batches().stream()
        .map(ResultColumns::new)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the offset below which {@link #poll} has returned every result of the subscription. */
  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns up to 37 ASCII characters that name the results below {@link #getNextOffset}. */
  public String getHistoryToken() {
    return HistoryTokens.formatToken(historyToken);
  }

  /** Returns how often a sink that was delivering failed or was overtaken. */
  public long getFailoverCount() {
    return session.getFailoverCount();
  }

  /** Returns the addresses of each sink pair of which no sink serves this subscriber now. */
  public List<String> listUnreachableSinks() {
    return session.listUnreachableSinks();
  }

  /** Records that every offset below {@code nextOffset} is durably consumed, and waits for that. */
  public void commit(long nextOffset) throws InterruptedException {
    channels.checkMayBlock();
    CompletableFuture<Void> commit = commitAsync(nextOffset);
    committer.cancelDelay();
    UnaryCaller.awaitResult(commit);
  }

  /**
   * Like {@link #commit}, without waiting. Calls are coalesced, so one after each poll is cheap.
   * The future completes on the I/O thread, so callbacks must not block.
   */
  public CompletableFuture<Void> commitAsync(long nextOffset) {
    checkCommit(nextOffset);
    return committer.commitPosition(nextOffset, historyToken, /* mayWait= */ session.isFiltered());
  }

  /**
   * Advances a filter or a shard past {@code skipped}, for a caller that commits only the ends of
   * its results, and has committed all before {@code skipped}. It can still reopen at that commit.
   */
  public void commitSkip(EventsSkippedException skipped) throws InterruptedException {
    channels.checkMayBlock();
    checkCommit(skipped.getEndOffset());
    UnaryCaller.awaitResult(committer.commitSkip(skipped.getEndOffset(), historyToken));
  }

  /** Waits for the pending commits, which report through their futures, and disconnects. */
  @Override
  public void close() {
    channels.checkMayBlock();
    // A concurrent call must wait for the pending commits too.
    synchronized (closeLock) {
      if (isClosed.getAndSet(true)) {
        return;
      }
      channels.executeAndWait(() -> session.stopSession(createClosedException()));
      session.getQueue().clearResults();
      committer.cancelDelay();
      committer.getLastCommit().exceptionally(failure -> null).join();
      channels.close();
    }
  }

  private void checkCommit(long nextOffset) {
    if (nextOffset < 0 || nextOffset > this.nextOffset) {
      throw new IllegalArgumentException(
          "nextOffset must be 0 to %d, the end of the polled results, found %d"
              .formatted(this.nextOffset, nextOffset));
    }
    if (isClosed.get()) {
      throw createClosedException();
    }
  }

  private static IllegalStateException createClosedException() {
    return new IllegalStateException("the subscriber is closed");
  }

  private static SubscriptionPart openPart(ClientConfig config, String subscription, int shardIndex)
      throws InterruptedException {
    try (AdminClient admin = new AdminClient(config)) {
      return admin.openShards(subscription, List.of(shardIndex));
    }
  }

  private static SubscribeRequest.Builder createRequest(SubscriptionPart part, long firstOffset) {
    if (firstOffset < 0) {
      throw new IllegalArgumentException("firstOffset must not be negative, found " + firstOffset);
    }
    return part.toRequest().setFirstOffset(firstOffset);
  }

  private static Subscriber openSubscriber(ClientConfig config, SubscribeRequest request)
      throws InterruptedException {
    Subscriber subscriber = new Subscriber(config, request);
    CompletableFuture<SubscribeRequest> acceptance = subscriber.session.getAcceptance();
    Future<?> timeoutTask =
        subscriber.channels.schedule(
            () ->
                acceptance.completeExceptionally(
                    new UnknownOutcomeException(
                        "no sink accepted subscription '%s' within %d ms; check that the cluster is running. %s"
                            .formatted(
                                request.getSubscription(),
                                config.timeout().toMillis(),
                                subscriber.session.getProblem()))),
            config.timeout().toMillis());
    try {
      SubscribeRequest accepted = UnaryCaller.awaitResult(acceptance);
      subscriber.historyToken = accepted.getHistoryToken();
      subscriber.nextOffset = accepted.getFirstOffset();
      return subscriber;
    } catch (RuntimeException | InterruptedException e) {
      subscriber.close();
      throw e;
    } finally {
      timeoutTask.cancel(false);
    }
  }
}
