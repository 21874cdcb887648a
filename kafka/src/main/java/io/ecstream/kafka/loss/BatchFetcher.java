package io.ecstream.kafka.loss;

import io.ecstream.kafka.KafkaClients;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Fetches record batches with their headers, including the transaction markers that Kafka's
 * consumer omits. It uses the consumer's network layer, which is not a public API. For one thread.
 */
final class BatchFetcher implements AutoCloseable {
  /**
   * A fetched batch.
   *
   * @param isOmitted it is a marker or, which only {@code READ_COMMITTED} shows, aborted
   */
  record Batch(RecordBatch records, boolean isOmitted) {}

  /** A broker returns the first batch even if that is larger. */
  private static final int FETCH_BYTES = 256 << 10;

  /**
   * The last version that only a leader serves. A former leader would serve a later one as a
   * follower, and each replica compacts its log independently.
   */
  private static final short FETCH_VERSION = 10;

  private static final long POLL_TIMEOUT_MILLIS = 100;

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  BatchFetcher(KafkaClients kafka) {
    this.client = kafka.createNetworkClient(metrics, new LogContext());
  }

  /**
   * Returns batches from the first that ends at or after {@code offset}. Throws the broker's error.
   */
  List<Batch> fetchBatches(
      Node leader, TopicIdPartition partition, long offset, IsolationLevel isolation)
      throws InterruptedException {
    FetchResponse response;
    // A quota empties the response, and the client then delays its next request.
    do {
      response = sendFetch(leader, partition, offset, isolation);
    } while (response.data().responses().isEmpty());
    var data = response.data().responses().getFirst().partitions().getFirst();
    Errors.forCode(data.errorCode()).maybeThrow();
    Queue<AbortedTransaction> transactions =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    transactions.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    Set<Long> abortedProducerIds = new HashSet<>();
    List<Batch> batches = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      while (!transactions.isEmpty()
          && transactions.element().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(transactions.remove().producerId());
      }
      if (batch.isControlBatch()) {
        abortedProducerIds.remove(batch.producerId());
      }
      boolean isAborted =
          batch.isTransactional() && abortedProducerIds.contains(batch.producerId());
      batches.add(new Batch(batch, batch.isControlBatch() || isAborted));
    }
    return batches;
  }

  @Override
  public void close() {
    try (metrics) {
      client.close();
    }
  }

  private FetchResponse sendFetch(
      Node leader, TopicIdPartition partition, long offset, IsolationLevel isolation)
      throws InterruptedException {
    pollResponses(0); // Detects an idle connection that the broker has closed.
    while (!client.ready(leader, Time.SYSTEM.milliseconds())) {
      pollResponses(POLL_TIMEOUT_MILLIS);
      if (client.connectionFailed(leader)) {
        NetworkClientUtils.maybeThrowAuthFailure(client, leader);
        throw new DisconnectException("cannot connect to broker " + leader);
      }
    }
    var range =
        new FetchRequest.PartitionData(
            partition.topicId(),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    var request =
        FetchRequest.Builder.forConsumer(
                FETCH_VERSION, 0, 1, Map.of(partition.topicPartition(), range))
            .isolationLevel(isolation);
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(client.newClientRequest(leader.idString(), request, nowMillis, true), nowMillis);
    List<ClientResponse> responses = List.of();
    while (responses.isEmpty()) {
      responses = pollResponses(POLL_TIMEOUT_MILLIS);
    }
    if (!(responses.getFirst().responseBody() instanceof FetchResponse response)) {
      throw new DisconnectException("broker %s did not answer a fetch".formatted(leader));
    }
    response.error().maybeThrow();
    return response;
  }

  private List<ClientResponse> pollResponses(long timeoutMillis) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return client.poll(timeoutMillis, Time.SYSTEM.milliseconds());
  }
}
