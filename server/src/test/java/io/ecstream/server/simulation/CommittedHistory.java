package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.simulation.SubmittedRequest.Attempts;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.RecordId;
import io.ecstream.verify.check.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Follows the committed log and checks the order against what the producers sent. It takes from the
 * metadata only which rows form which micro-batch; the events are the producers' own.
 */
final class CommittedHistory {
  private final MetadataState state = new MetadataState();
  private final ExpectedResults expectedResults;
  private final JobCatalog jobs;
  private final List<Attempts> attemptsById = new ArrayList<>();
  private final Map<String, Long> nextSequences = new HashMap<>();
  private final Map<RecordId, OrderedBatch> batchesByRecord = new HashMap<>();
  private final Map<Long, Integer> sinkPairsByOffset = new HashMap<>();
  private final TreeMap<Long, Long> confirmedEpochsByEntryCount = new TreeMap<>(Map.of(0L, 0L));
  private final List<Consumer<OrderedBatch>> listeners = new ArrayList<>();
  private final List<Runnable> membershipListeners = new ArrayList<>();
  private long lastAcknowledgedBatch = SubmittedRequest.NOT_ORDERED;
  private long earlyBatchCount;

  CommittedHistory(Job job) {
    expectedResults = new ExpectedResults(job);
    jobs = new JobCatalog(job, () -> state);
  }

  MetadataState getState() {
    return state;
  }

  ExpectedResults getExpectedResults() {
    return expectedResults;
  }

  /** Returns the last micro-batch of the record. */
  Optional<OrderedBatch> findBatch(RecordId id) {
    return Optional.ofNullable(batchesByRecord.get(id));
  }

  int getSinkPair(long firstOffset) {
    return Objects.requireNonNull(sinkPairsByOffset.get(firstOffset));
  }

  /** {@code listener} learns of each micro-batch at the moment of its commit. */
  void addBatchListener(Consumer<OrderedBatch> listener) {
    listeners.add(listener);
  }

  /** Returns the epoch of the latest witness list that {@code entryCount} entries confirm. */
  long getConfirmedEpoch(long entryCount) {
    return confirmedEpochsByEntryCount.floorEntry(entryCount).getValue();
  }

  /** {@code listener} runs at the commit of each change of the members. */
  void addMembershipListener(Runnable listener) {
    membershipListeners.add(listener);
  }

  /** Returns the cursor by which the commit identifies {@code attempts}. */
  ByteString registerAttempts(Attempts attempts) {
    attemptsById.add(attempts);
    return ByteString.copyFromUtf8(Integer.toString(attemptsById.size() - 1));
  }

  /** Returns the number of micro-batches whose run was dispatched before its commit. */
  long getEarlyBatchCount() {
    return earlyBatchCount;
  }

  int countAttempts() {
    return attemptsById.size();
  }

  long getLastAcknowledgedBatch() {
    return lastAcknowledgedBatch;
  }

  void recordAcknowledgement(SubmittedRequest request) {
    Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
        request.batch != SubmittedRequest.NOT_ORDERED,
        () -> request + " is acknowledged but not ordered");
    lastAcknowledgedBatch = Math.max(lastAcknowledgedBatch, request.batch);
  }

  void applyEntry(ByteString entry) {
    long firstBatch = state.getOrder().getNextBatch();
    long membershipEpoch = state.getMembers().getMembership().getEpoch();
    state.applyProposal(entry);
    List<Command> commands =
        Protobufs.parseMessage(Proposal.parser(), entry).getCommandList().getCommandsList();
    for (long number = firstBatch; number < state.getOrder().getNextBatch(); number++) {
      OrderedBatch batch = state.getOrder().getBatch(number);
      if (!batch.hasRecord()) {
        expectedResults.appendChange(batch, jobs.getLearner(batch.getJobEpoch()).getJob());
      } else {
        CommitRecord commit =
            commands.stream()
                .map(Command::getCommitRecord)
                .filter(command -> command.getRecord().equals(batch.getRecord()))
                .findFirst()
                .orElseThrow();
        appendMicroBatch(batch, commit);
        earlyBatchCount += commit.hasSinkPair() ? 1 : 0;
      }
    }
    long confirmedEpoch = state.getMembers().getMembership().getConfirmedList().getEpoch();
    if (confirmedEpoch != getConfirmedEpoch(state.getAppliedCount())) {
      confirmedEpochsByEntryCount.put(state.getAppliedCount(), confirmedEpoch);
    }
    if (state.getMembers().getMembership().getEpoch() != membershipEpoch) {
      membershipListeners.forEach(Runnable::run);
    }
  }

  private void appendMicroBatch(OrderedBatch batch, CommitRecord commit) {
    List<EventColumns> parts = new ArrayList<>();
    int row = 0;
    for (ProducerRange range : commit.getRangesList()) {
      if (isRowAccepted(batch, row)) {
        Attempts attempts = attemptsById.get(Integer.parseInt(range.getCursor().toStringUtf8()));
        attempts.closeAttempt();
        orderRequest(attempts.getRequest(), batch.getBatch());
        parts.add(expectedResults.convertEvents(attempts.getRequest().message));
      }
      row += range.getEventCount();
    }
    sinkPairsByOffset.put(batch.getFirstOffset(), batch.getSinkPair());
    batchesByRecord.put(batch.getRecord().getId(), batch);
    expectedResults.appendMicroBatch(parts);
    listeners.forEach(listener -> listener.accept(batch));
  }

  private void orderRequest(SubmittedRequest request, long batch) {
    Invariant.EVENTS_HAVE_ONE_RESULT.requireCondition(
        request.batch == SubmittedRequest.NOT_ORDERED,
        () -> request + " is in micro-batches " + request.batch + " and " + batch);
    String producerId = request.message.getProducerId();
    long nextSequence = nextSequences.getOrDefault(producerId, 0L);
    Invariant.PRODUCER_ORDER_IS_KEPT.requireCondition(
        request.message.getFirstSequence() == nextSequence,
        () -> request + " is ordered at sequence " + nextSequence);
    Invariant.ORDER_FOLLOWS_ACKNOWLEDGEMENTS.requireCondition(
        batch > request.precedingBatch,
        () ->
            request
                + " is in micro-batch "
                + batch
                + " but was sent after the acknowledgement of "
                + request.precedingBatch);
    nextSequences.put(producerId, request.getEndSequence());
    request.batch = batch;
  }

  private static boolean isRowAccepted(OrderedBatch batch, int row) {
    return batch.getAcceptedRowsCount() == 0
        || batch.getAcceptedRowsList().stream()
            .anyMatch(
                rows -> row >= rows.getFirstRow() && row < rows.getFirstRow() + rows.getRowCount());
  }
}
