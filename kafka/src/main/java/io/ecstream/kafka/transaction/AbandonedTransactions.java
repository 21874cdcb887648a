package io.ecstream.kafka.transaction;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.transaction.TransactionInspector.TransactionStart;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * Ends the hanging transactions of a join's ids that no {@link MarkerCheckingProducer} uses any
 * more. They would block every reader of their partition. For one thread.
 */
public final class AbandonedTransactions {
  /** The time between two calls, within which a live producer ends its own transaction. */
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private final Admin admin;
  private final WrittenTopics topics;
  private final OffsetMarkerCheck offsetCheck;
  private final TransactionOutcomes outcomes;
  private final Map<String, Object> producerSettings;
  private final Pattern idPattern;
  private final Multiset<String> failureCounts = ConcurrentHashMultiset.create();
  private Set<TransactionStart> previousTransactions = Set.of();
  private Set<String> previousPendingIds = Set.of();

  public AbandonedTransactions(
      Admin admin,
      WrittenTopics topics,
      TransactionOutcomes outcomes,
      String applicationId,
      Map<String, Object> producerSettings) {
    this.admin = admin;
    this.topics = topics;
    this.offsetCheck = new OffsetMarkerCheck(admin, applicationId);
    this.outcomes = outcomes;
    this.producerSettings = producerSettings;
    // Kafka Streams appends the UUID of the process and the index of the thread.
    this.idPattern = Pattern.compile(Pattern.quote(applicationId) + "-[0-9a-f-]{36}-[0-9]+");
  }

  /** Ends the transactions that were hanging at the previous call too. */
  public void endTransactions() throws InterruptedException {
    endHangingRecords();
    endHangingOffsets();
  }

  /** Also continues, or reports, the repairs that a dead process has begun. */
  private void endHangingOffsets() throws InterruptedException {
    Set<String> previous = previousPendingIds;
    previousPendingIds = new HashSet<>();
    Collection<TransactionListing> endedTransactions;
    try {
      endedTransactions =
          listTransactions(
              new ListTransactionsOptions().filterStates(TransactionInspector.ENDED_STATES));
    } catch (UnsupportedVersionException _) {
      return; // Each producer reports that such brokers allow no check.
    }
    Set<String> repairedIds = outcomes.readOutcomes().keySet();
    for (TransactionListing ended : endedTransactions) {
      String id = ended.transactionalId();
      if (idPattern.matcher(id).matches()
          && (repairedIds.contains(id) || offsetCheck.hasPendingOffsets(id))) {
        previousPendingIds.add(id);
        if (previous.contains(id)) {
          initializeId(id);
        }
      }
    }
  }

  private void endHangingRecords() throws InterruptedException {
    Set<TransactionStart> previous = previousTransactions;
    previousTransactions = new HashSet<>();
    List<TransactionStart> open = topics.fetchOpenTransactions(topics.fetchPartitions());
    if (open.isEmpty()) {
      return;
    }
    var openByProducerId = Multimaps.index(open, TransactionStart::producerId);
    Set<Long> forgottenIds = new HashSet<>(openByProducerId.keySet());
    for (TransactionListing listing :
        listTransactions(
            new ListTransactionsOptions().filterProducerIds(openByProducerId.keySet()))) {
      forgottenIds.remove(listing.producerId());
      if (TransactionInspector.ENDED_STATES.contains(listing.state())) {
        List<TransactionStart> transactions = openByProducerId.get(listing.producerId());
        previousTransactions.addAll(transactions);
        if (idPattern.matcher(listing.transactionalId()).matches()
            && transactions.stream().anyMatch(previous::contains)) {
          initializeId(listing.transactionalId());
        }
      }
    }
    for (TransactionStart start : open) {
      if (forgottenIds.contains(start.producerId())) {
        previousTransactions.add(start);
        // Kafka also omits another program's ids, unless the join may describe them.
        if (previous.contains(start)
            && outcomes.readProducerIds().containsValue(start.producerId())) {
          throw TransactionOutcomes.createReplacedIdException(
              start.describeLocation(), start.producerId());
        }
      }
    }
  }

  private Collection<TransactionListing> listTransactions(ListTransactionsOptions filter)
      throws InterruptedException {
    try {
      return KafkaClients.awaitResult(admin.listTransactions(filter).all());
    } catch (KafkaException e) {
      // Kafka's client fails with "Unexpected key set" if a broker disconnects during this call.
      if (Throwables.getRootCause(e) instanceof IllegalArgumentException) {
        throw new DisconnectException(e);
      }
      throw e;
    }
  }

  private void initializeId(String transactionalId) {
    Map<String, Object> settings = new HashMap<>(producerSettings);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    Producer<byte[], byte[]> producer =
        new MarkerCheckingProducer(settings, admin, topics, offsetCheck, outcomes, failureCounts);
    try {
      producer.initTransactions();
    } catch (KafkaException | IllegalStateException e) {
      // After a fencing, the id's own process ends the transaction.
      if (!TransactionalProducer.isFencing(e)) {
        throw e;
      }
    } finally {
      KafkaClients.closeTransactionalProducer(producer);
    }
  }
}
