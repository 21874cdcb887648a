package io.ecstream.server.metadata.producers;

import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerState;
import io.grpc.Status;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The producer ids that exist or were deleted, and their charge against the metadata limits. */
public final class ProducerRegistry {
  /** Approximates the heap of a map entry and a {@link ProducerState}, without id and cursor. */
  private static final int PRODUCER_OVERHEAD_BYTES = 256;

  private static final int PAGE_SIZE = 500;

  /** Every node looks up each request's producer here, several times. */
  private final Map<String, ProducerState> producers = new HashMap<>();

  private final NavigableSet<String> sortedIds = new TreeSet<>();
  private final DeletedProducerSet deletedIds;
  private long deletionEpoch;
  private long chargedBytes;

  ProducerRegistry(MetadataSnapshot snapshot) {
    snapshot.getProducersMap().forEach(this::putProducer);
    deletedIds = new DeletedProducerSet(snapshot);
    deletionEpoch = snapshot.getDeletionEpoch();
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    sortedIds.forEach(producerId -> snapshot.putProducers(producerId, getProducer(producerId)));
    snapshot.setDeletionEpoch(deletionEpoch);
    deletedIds.writeSnapshot(snapshot);
  }

  long getDeletionEpoch() {
    return deletionEpoch;
  }

  public long getChargedBytes() {
    return chargedBytes;
  }

  public ListProducersResponse listProducers(ListProducersRequest request) {
    ListProducersResponse.Builder response =
        ListProducersResponse.newBuilder()
            .setUsedBytes(chargedBytes)
            .setMaxBytes(LimitSets.MAX_PRODUCER_BYTES_AT_OPEN)
            .setDeletedCount(deletedIds.getCount());
    streamProducers(request.getPrefix(), request.getAfterId())
        .limit(PAGE_SIZE)
        .forEach(response::addProducers);
    return response.build();
  }

  /** Returns the existing ids that start with {@code prefix} and sort after {@code afterId}. */
  public Stream<ProducerDescription> streamProducers(String prefix, String afterId) {
    boolean startsAtPrefix = afterId.compareTo(prefix) < 0;
    return sortedIds.tailSet(startsAtPrefix ? prefix : afterId, startsAtPrefix).stream()
        .takeWhile(producerId -> producerId.startsWith(prefix))
        .map(this::describeProducer);
  }

  public ProducerDescription describeProducer(String producerId) {
    ProducerState producer = getProducer(producerId);
    ProducerDescription.Builder description =
        ProducerDescription.newBuilder()
            .setProducerId(producerId)
            .setEpoch(producer.getEpoch())
            .setCommittedSequence(producer.getCommittedSequence())
            .setCursorBytes(producer.getCursor().size());
    if (containsId(producerId)) {
      description.setState(ProducerDescription.State.STATE_EXISTING);
    } else if (deletedIds.containsId(producerId)) {
      description.setState(ProducerDescription.State.STATE_DELETED);
    }
    return description.build();
  }

  public boolean containsId(String producerId) {
    return producers.containsKey(producerId);
  }

  /**
   * An id that does not exist has the epoch {@code deletionEpoch}. So the epoch of an id never
   * decreases, and requests from before its deletion stay fenced when it is opened again.
   */
  ProducerState getProducer(String producerId) {
    ProducerState producer = producers.get(producerId);
    return producer != null ? producer : ProducerState.newBuilder().setEpoch(deletionEpoch).build();
  }

  void putProducer(String producerId, ProducerState producer) {
    ProducerState previous = producers.put(producerId, producer);
    if (previous == null) {
      sortedIds.add(producerId);
    }
    chargedBytes += producer.getCursor().size();
    chargedBytes += previous == null ? computeIdCharge(producerId) : -previous.getCursor().size();
  }

  /**
   * Returns the failure of an OpenProducer call for {@code producerId}, which does not exist.
   *
   * @param createsId false for a call that only reads the state, to which no limit applies
   */
  Optional<Outcome> findOpenFailure(String producerId, boolean createsId, MetadataLimits limits) {
    if (deletedIds.containsId(producerId)) {
      return Optional.of(
          new Outcome.Failed(
              Status.NOT_FOUND.withDescription(
                  "producer id '%s' was deleted with its committed sequence, so opening it could duplicate events; to send its input again from the start, use another id, or run `ecstream producer delete --allow-reuse` on this one"
                      .formatted(producerId))));
    }
    if (createsId
        && chargedBytes + computeIdCharge(producerId) > limits.getMaxProducerBytesAtOpen()) {
      return Optional.of(
          LimitSets.createRefusal(
              "cannot create producer id '%s': %s"
                  .formatted(producerId, describeLimit(limits.getMaxProducerBytesAtOpen()))));
    }
    return Optional.empty();
  }

  /** Returns the reason to refuse a cursor of {@code cursorBytes}. Only growth is refused. */
  Optional<String> findCursorRefusalReason(
      ProducerState producer, int cursorBytes, MetadataLimits limits) {
    int addedBytes = cursorBytes - producer.getCursor().size();
    return addedBytes > 0 && chargedBytes + addedBytes > limits.getMaxProducerBytes()
        ? Optional.of(
            "cannot store a cursor of %d bytes: %s"
                .formatted(cursorBytes, describeLimit(limits.getMaxProducerBytes())))
        : Optional.empty();
  }

  public Outcome deleteProducer(DeleteProducerRequest request, MetadataLimits limits) {
    String producerId = request.getProducerId();
    ProducerState producer = getProducer(producerId);
    if (producer.getEpoch() == request.getExpectedEpoch()
        && producer.getCommittedSequence() == request.getExpectedSequence()) {
      if (request.getAllowReuse()) {
        deletedIds.removeId(producerId);
      } else if (containsId(producerId)) {
        if (deletedIds.getCount() >= limits.getMaxDeletedProducers()) {
          return LimitSets.createRefusal(
              "the cluster records its limit of %d deleted producer ids; if the input of '%s' will not be sent again, delete it with --allow-reuse"
                  .formatted(limits.getMaxDeletedProducers(), producerId));
        }
        deletedIds.addId(producerId);
      }
      if (producers.remove(producerId) != null) {
        sortedIds.remove(producerId);
        chargedBytes -= computeIdCharge(producerId) + producer.getCursor().size();
        deletionEpoch = Math.max(deletionEpoch, producer.getEpoch() + 1);
      }
    }
    boolean isDeleted =
        !containsId(producerId) && !(request.getAllowReuse() && deletedIds.containsId(producerId));
    return new Outcome.Answered(
        DeleteProducerResponse.newBuilder().setIsDeleted(isDeleted).build());
  }

  private String describeLimit(long limitBytes) {
    return "%d producer ids and their cursors use %d bytes, and the limit is %d; delete unused ids with `ecstream producer list|delete`"
        .formatted(producers.size(), chargedBytes, limitBytes);
  }

  private static int computeIdCharge(String producerId) {
    return PRODUCER_OVERHEAD_BYTES + producerId.getBytes(StandardCharsets.UTF_8).length;
  }
}
