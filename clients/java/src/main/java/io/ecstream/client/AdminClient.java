package io.ecstream.client;

import com.google.common.collect.Lists;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.DescribeProducerRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.FinalizeUpgradeRequest;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.JobFileResponse;
import io.ecstream.protocol.v1.ListMembersRequest;
import io.ecstream.protocol.v1.ListModelsRequest;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.protocol.v1.ModelSummary;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.protocol.v1.PromoteModelRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Manages subscriptions, producer ids, the job and the model. Thread-safe. Each call is retried
 * across the sinks for {@link ClientConfig#timeout}, and then throws {@link
 * UnknownOutcomeException}.
 */
public final class AdminClient implements AutoCloseable {
  private static final int MAX_CONCURRENT_DELETIONS = 64;

  /** For a call that waits for all nodes, and that a concurrent attempt would interrupt. */
  private static final long CLUSTER_WIDE_HEDGE_DELAY_MILLIS = 5_000;

  private final NodeChannels channels;
  private final UnaryCaller caller;
  private final Duration timeout;

  public AdminClient(ClientConfig config) {
    this.channels = new NodeChannels("sink", config.sinkAddresses(), config);
    this.caller = new UnaryCaller(channels, config.timeout(), 0);
    this.timeout = config.timeout();
    SinkWatcher.startWatching(channels, channels::setNodes);
  }

  /** Returns the sources and sinks, and what the joining and leaving ones wait for. */
  public MemberList listMembers() throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getListMembersMethod(), ListMembersRequest.getDefaultInstance());
  }

  /**
   * Starts a change of the sources and sinks, which the cluster completes by itself. This method
   * sets {@code expected_epoch}.
   */
  public MemberList changeMembers(ChangeMembersRequest request) throws InterruptedException {
    while (true) {
      long epoch = listMembers().getEpoch();
      try {
        return caller.callMethod(
            AdminGrpc.getChangeMembersMethod(),
            request.toBuilder().setExpectedEpoch(epoch).build());
      } catch (ClientException e) {
        if (UnaryCaller.getRejectionCode(e) != Status.Code.OUT_OF_RANGE) {
          throw e;
        }
      }
    }
  }

  /**
   * Gives up the events whose input no node has, so that the later ones are scored. This method
   * sets {@code token}.
   *
   * @throws ClientException if the cluster reports no loss, or a source or sink does not answer
   */
  public SkipLostEventsResponse skipLostEvents(SkipLostEventsRequest request)
      throws InterruptedException {
    // A concurrent attempt at another sink could be refused while the first one is applied.
    return new UnaryCaller(channels, timeout, 0, CLUSTER_WIDE_HEDGE_DELAY_MILLIS)
        .callMethod(
            AdminGrpc.getSkipLostEventsMethod(),
            request.toBuilder().setToken(UnaryCaller.createToken()).build());
  }

  /**
   * Commits the highest cluster version that a node supports. This cannot be undone.
   *
   * @throws ClientException if a controller, source or sink does not answer or lacks that version,
   *     or if more than r processors of a group lack it
   */
  public FinalizeUpgradeResponse finalizeUpgrade() throws InterruptedException {
    return new UnaryCaller(channels, timeout, 0, CLUSTER_WIDE_HEDGE_DELAY_MILLIS)
        .callMethod(
            AdminGrpc.getFinalizeUpgradeMethod(), FinalizeUpgradeRequest.getDefaultInstance());
  }

  public ListSubscriptionsResponse listSubscriptions() throws InterruptedException {
    return caller.callMethod(
        ResultsGrpc.getListSubscriptionsMethod(), ListSubscriptionsRequest.getDefaultInstance());
  }

  /**
   * Creates a subscription, or returns the existing one of that name.
   *
   * @param startsAtEnd start after the last committed event, not at the first retained offset
   */
  public Subscription createSubscription(String name, boolean startsAtEnd)
      throws InterruptedException {
    return createSubscription(
        CreateSubscriptionRequest.newBuilder().setName(name).setStartAtEnd(startsAtEnd).build());
  }

  /**
   * Creates a subscription that may have a stream filter, shards and a lag limit, or returns the
   * existing one. This method sets {@code creation_token} and {@code min_creation_count}.
   *
   * @throws OffsetReleasedException if the existing one has expired
   * @throws ClientException if the existing one has other options
   */
  public Subscription createSubscription(CreateSubscriptionRequest request)
      throws InterruptedException {
    ListSubscriptionsResponse list = listSubscriptions();
    Subscription created;
    try {
      created =
          caller.callMethod(
              AdminGrpc.getCreateSubscriptionMethod(),
              request.toBuilder()
                  .setCreationToken(UnaryCaller.createToken())
                  .setMinCreationCount(list.getCreationCount())
                  .build());
    } catch (ClientException e) {
      // For a new name, OUT_OF_RANGE reports a limit of the cluster.
      if (UnaryCaller.getRejectionCode(e) == Status.Code.OUT_OF_RANGE
          && list.getSubscriptionsList().stream()
              .anyMatch(existing -> existing.getName().equals(request.getName()))) {
        throw new OffsetReleasedException(String.valueOf(e.getMessage()));
      }
      throw e;
    }
    if (request.getShardCount() != 0 && created.getShardsCount() == 0) {
      throw new ClientException(
          "subscription '%s' has no shards: %s"
              .formatted(request.getName(), UnaryCaller.OLDER_RELEASE_MESSAGE));
    }
    return created;
  }

  /**
   * Gives a subscription {@code shardCount} shards at its position, unless it has them. That ends
   * its subscribers. It needs only a certificate that may read the subscription.
   *
   * @throws UnknownSubscriptionException if there is none of that name
   * @throws ClientException if it has another number of shards
   */
  public Subscription divideSubscription(String name, int shardCount) throws InterruptedException {
    return caller.callMethod(
        ResultsGrpc.getDivideSubscriptionMethod(),
        DivideSubscriptionRequest.newBuilder()
            .setSubscription(name)
            .setShardCount(shardCount)
            .setExpectedCreationToken(fetchSubscription(name).getCreationToken())
            .build());
  }

  /**
   * Fences the readers of the ascending {@code shardIndexes}, and returns the part with which a
   * {@link Subscriber} reads them. It needs only a certificate that may read the subscription.
   *
   * @throws UnknownSubscriptionException if {@code subscription} does not exist
   * @throws OffsetReleasedException if it has expired
   */
  public SubscriptionPart openShards(String subscription, List<Integer> shardIndexes)
      throws InterruptedException {
    long readerToken = UnaryCaller.createToken();
    try {
      caller.callMethod(
          ResultsGrpc.getOpenShardsMethod(),
          OpenShardsRequest.newBuilder()
              .setSubscription(subscription)
              .addAllShardIndexes(shardIndexes)
              .setReaderToken(readerToken)
              .build());
    } catch (ClientException e) {
      throw switch (UnaryCaller.getRejectionCode(e)) {
        case NOT_FOUND -> new UnknownSubscriptionException(subscription);
        case OUT_OF_RANGE -> new OffsetReleasedException(String.valueOf(e.getMessage()));
        case ALREADY_EXISTS -> new SubscriberFencedException(String.valueOf(e.getMessage()));
        default -> e;
      };
    }
    return new SubscriptionPart(subscription, shardIndexes, readerToken);
  }

  /**
   * Deletes a subscription, which releases the results that only it retained.
   *
   * @throws UnknownSubscriptionException if there is none of that name
   */
  public void deleteSubscription(String name) throws InterruptedException {
    // NOT_FOUND also answers the retry of a successful call, so existence is checked separately.
    Subscription existing = fetchSubscription(name);
    try {
      caller.callMethod(
          AdminGrpc.getDeleteSubscriptionMethod(),
          DeleteSubscriptionRequest.newBuilder()
              .setName(name)
              .setExpectedCreationToken(existing.getCreationToken())
              .build());
    } catch (ClientException e) {
      if (UnaryCaller.getRejectionCode(e) != Status.Code.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** Returns the existing producer ids that start with {@code prefix}, in ascending order. */
  public ListProducersResponse listProducers(String prefix) throws InterruptedException {
    ListProducersRequest.Builder request = ListProducersRequest.newBuilder().setPrefix(prefix);
    ListProducersResponse.Builder result = ListProducersResponse.newBuilder();
    while (true) {
      ListProducersResponse page =
          caller.callMethod(AdminGrpc.getListProducersMethod(), request.build());
      result.mergeFrom(page);
      if (page.getProducersCount() == 0) {
        return result.build();
      }
      request.setAfterId(page.getProducers(page.getProducersCount() - 1).getProducerId());
    }
  }

  /** Describes {@code producerId}, which need not exist, without fencing its instance. */
  public ProducerDescription describeProducer(String producerId) throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getDescribeProducerMethod(),
        DescribeProducerRequest.newBuilder().setProducerId(producerId).build());
  }

  /**
   * Deletes producer ids with their committed sequences and cursors, and fences their instances.
   *
   * @param producers from {@link #listProducers} or {@link #describeProducer}
   * @param allowsReuse whether the ids can be opened again, at sequence 0. Input that is then sent
   *     again is committed again.
   * @throws ClientException if an id was opened, or has committed events, since its description.
   *     That id remains, and each of the others may or may not be deleted.
   */
  public void deleteProducers(List<ProducerDescription> producers, boolean allowsReuse)
      throws InterruptedException {
    for (List<ProducerDescription> group : Lists.partition(producers, MAX_CONCURRENT_DELETIONS)) {
      List<CompletableFuture<DeleteProducerResponse>> responses =
          group.stream().map(producer -> startDeletion(producer, allowsReuse)).toList();
      for (int index = 0; index < group.size(); index++) {
        if (!UnaryCaller.awaitResult(responses.get(index)).getIsDeleted()) {
          throw new ClientException(
              "producer id '%s' changed during the call and was not deleted; stop its producer and repeat the deletion"
                  .formatted(group.get(index).getProducerId()));
        }
      }
    }
  }

  public JobFileResponse fetchLatestJobFile() throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getGetJobFileMethod(), GetJobRequest.newBuilder().setIsLatest(true).build());
  }

  public JobFileResponse fetchJobFile(long jobEpoch) throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getGetJobFileMethod(), GetJobRequest.newBuilder().setJobEpoch(jobEpoch).build());
  }

  /**
   * Replaces the job, once, at one entry of the order.
   *
   * @param jobFile the text of a job file
   * @param expectedJobEpoch the epoch of the latest job; the call fails if there is a later one
   */
  public ChangeResponse updateJob(String jobFile, long expectedJobEpoch)
      throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getUpdateJobMethod(),
        UpdateJobRequest.newBuilder()
            .setJobFile(jobFile)
            .setExpectedJobEpoch(expectedJobEpoch)
            .setMinBatch(fetchNextBatch())
            .setChangeToken(UnaryCaller.createToken())
            .build());
  }

  /** Returns the kept model versions in ascending order. */
  public List<ModelSummary> listModels() throws InterruptedException {
    return caller
        .callMethod(AdminGrpc.getListModelsMethod(), ListModelsRequest.getDefaultInstance())
        .getModelsList();
  }

  /**
   * Returns the model after everything that was committed before the call. Fails if its features or
   * their scaling are not those of the cluster's first job.
   */
  public ExportModelResponse exportModel() throws InterruptedException {
    return exportModel(ExportModelRequest.getDefaultInstance());
  }

  /**
   * Returns the version that {@code request} selects.
   *
   * @throws ClientException if it selects by time, and a sink's clock differs from this machine's
   *     by over 5 s
   */
  public ExportModelResponse exportModel(ExportModelRequest request) throws InterruptedException {
    if (request.hasTimeMillis()) {
      ClockCheck.verifySinkClocks(channels, caller);
    }
    return caller.callBulkMethod(AdminGrpc.getExportModelMethod(), request);
  }

  /**
   * Replaces the coefficients and resets the optimizer state, once, at one entry of the order.
   * Fails if the features or their scaling are no longer those of the cluster's first job.
   */
  public ImportModelResponse importModel(Coefficients coefficients) throws InterruptedException {
    return importModel(ImportModelRequest.newBuilder().setCoefficients(coefficients).build());
  }

  /**
   * Imports a model of any job epoch. This method sets {@code import_token} and {@code min_batch}.
   */
  public ImportModelResponse importModel(ImportModelRequest request) throws InterruptedException {
    return caller.callBulkMethod(
        AdminGrpc.getImportModelMethod(),
        request.toBuilder()
            .setImportToken(UnaryCaller.createToken())
            .setMinBatch(fetchNextBatch())
            .build());
  }

  /** Makes a kept version, with its optimizer state, the next version. */
  public ChangeResponse rollBackModel(long modelVersion) throws InterruptedException {
    return caller.callWaitingMethod(
        AdminGrpc.getRollBackModelMethod(),
        RollBackModelRequest.newBuilder()
            .setModelVersion(modelVersion)
            .setMinBatch(fetchNextBatch())
            .setChangeToken(UnaryCaller.createToken())
            .build());
  }

  /**
   * Makes a challenger's model the next version, and its optimizer the job's.
   *
   * @param expectedJobEpoch the epoch of the latest job; the call fails if there is a later one
   */
  public ChangeResponse promoteModel(String challenger, long expectedJobEpoch)
      throws InterruptedException {
    return caller.callWaitingMethod(
        AdminGrpc.getPromoteModelMethod(),
        PromoteModelRequest.newBuilder()
            .setChallenger(challenger)
            .setExpectedJobEpoch(expectedJobEpoch)
            .setMinBatch(fetchNextBatch())
            .setChangeToken(UnaryCaller.createToken())
            .build());
  }

  /** Stops or resumes training. */
  public ChangeResponse setModelFrozen(boolean isFrozen) throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getFreezeModelMethod(),
        FreezeModelRequest.newBuilder()
            .setIsFrozen(isFrozen)
            .setMinBatch(fetchNextBatch())
            .setChangeToken(UnaryCaller.createToken())
            .build());
  }

  @Override
  public void close() {
    channels.close();
  }

  private long fetchNextBatch() throws InterruptedException {
    return listSubscriptions().getNextBatch();
  }

  private CompletableFuture<DeleteProducerResponse> startDeletion(
      ProducerDescription producer, boolean allowsReuse) {
    return caller.callMethodAsync(
        AdminGrpc.getDeleteProducerMethod(),
        DeleteProducerRequest.newBuilder()
            .setProducerId(producer.getProducerId())
            .setExpectedEpoch(producer.getEpoch())
            .setExpectedSequence(producer.getCommittedSequence())
            .setAllowReuse(allowsReuse)
            .build());
  }

  private Subscription fetchSubscription(String name) throws InterruptedException {
    return listSubscriptions().getSubscriptionsList().stream()
        .filter(subscription -> subscription.getName().equals(name))
        .findAny()
        .orElseThrow(() -> new UnknownSubscriptionException(name));
  }
}
