package io.ecstream.verify.check;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.Workload;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks the order, stream, label, model version and prediction of every result of a {@link
 * Workload}. One thread takes each step; any thread may read the counts.
 */
public final class ResultChecker {
  private final Workload workload;
  private final Violations violations;
  private final RowChecker rowChecker;
  private final int maxBatchEvents;
  private final long idPeriod;
  private final long[] nextSequences;
  private final AtomicLong checkedCount = new AtomicLong();
  private final AtomicLong wrongCount = new AtomicLong();
  private long modelVersion;
  private long nextOffset;
  private long lastBatch = -1;

  /** Compares predictions bit for bit. */
  public ResultChecker(
      Workload workload, int producerCount, StartState start, Violations violations) {
    this(
        workload, ReferenceKind.EXACT, producerCount, EventIds.UNIQUE_ID_PERIOD, start, violations);
  }

  /** The id of a producer's event holds its sequence number modulo {@code idPeriod}. */
  public ResultChecker(
      Workload workload,
      ReferenceKind reference,
      int producerCount,
      long idPeriod,
      StartState start,
      Violations violations) {
    this.workload = workload;
    this.idPeriod = idPeriod;
    this.violations = violations;
    rowChecker = new RowChecker(reference.createReference(workload, start), violations);
    modelVersion = start.modelVersion();
    maxBatchEvents = workload.getJob().getBatchEventLimit();
    nextSequences = new long[producerCount];
    nextOffset = start.nextOffset();
  }

  /** A micro-batch whose predictions remain to be checked. */
  public static final class PendingBatch {
    private final ResultBatch batch;
    private final long[] eventIds;
    private final long[] uniqueIds;
    private final BitSet wrongRows;

    private PendingBatch(ResultBatch batch, long[] eventIds, long[] uniqueIds, BitSet wrongRows) {
      this.batch = batch;
      this.eventIds = eventIds;
      this.uniqueIds = uniqueIds;
      this.wrongRows = wrongRows;
    }

    /** Returns the event ids with their whole sequence numbers. */
    public long[] getUniqueIds() {
      return uniqueIds;
    }
  }

  /** Checks the next micro-batch, which must be complete. */
  public void checkBatch(ResultBatch batch) {
    checkPredictions(checkEvents(batch));
  }

  /** The first step of {@link #checkBatch}: everything but the predictions. */
  public PendingBatch checkEvents(ResultBatch batch) {
    long[] eventIds = EventIds.readEventIds(batch);
    BitSet wrongRows = new BitSet();
    if (!checkHeader(batch, eventIds.length)) {
      wrongRows.set(0, eventIds.length);
    }
    long[] uniqueIds = checkSequences(batch, eventIds, wrongRows);
    EventColumns expectedEvents = EventGenerator.generateEvents(workload, eventIds);
    rowChecker.checkAttributes(batch, expectedEvents, wrongRows);
    if (hasLabel(expectedEvents)) {
      modelVersion++;
    }
    return new PendingBatch(batch, eventIds, uniqueIds, wrongRows);
  }

  /** The second step of {@link #checkBatch}, which another thread may take in the same order. */
  public void checkPredictions(PendingBatch pending) {
    rowChecker.checkPredictions(pending.batch, pending.eventIds, pending.wrongRows);
    wrongCount.addAndGet(pending.wrongRows.cardinality());
    checkedCount.addAndGet(pending.eventIds.length);
  }

  /** Checks that the results of {@code producer} so far cover its acknowledged and sent events. */
  public void checkProducerTotal(int producer, long acknowledgedCount, long sentCount) {
    long resultCount = nextSequences[producer];
    String message =
        "producer %d has %d results for %d acknowledged events; at most %d can be committed"
            .formatted(producer, resultCount, acknowledgedCount, sentCount);
    if (resultCount < acknowledgedCount) {
      violations.addViolation(Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS, message);
    } else if (resultCount > sentCount) {
      violations.addViolation(Invariant.EVENTS_HAVE_ONE_RESULT, message);
    }
  }

  /** Returns the version of the model that scores the next micro-batch. */
  public long getModelVersion() {
    return modelVersion;
  }

  public long getCheckedCount() {
    return checkedCount.get();
  }

  public long getWrongCount() {
    return wrongCount.get();
  }

  private static boolean hasLabel(EventColumns events) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    while (labels.hasRemaining()) {
      if (!Double.isNaN(labels.getDouble())) {
        return true;
      }
    }
    return false;
  }

  private boolean checkHeader(ResultBatch batch, int eventCount) {
    boolean isValid = true;
    if (batch.getFirstOffset() != nextOffset) {
      isValid = false;
      violations.addViolation(
          Invariant.OFFSETS_ARE_CONSECUTIVE,
          "batch %d starts at offset %d, expected %d"
              .formatted(batch.getBatch(), batch.getFirstOffset(), nextOffset));
    }
    if (batch.getBatch() <= lastBatch || eventCount > maxBatchEvents) {
      isValid = false;
      violations.addViolation(
          Invariant.BATCHES_ARE_ORDERED,
          "batch %d of %d events follows batch %d"
              .formatted(batch.getBatch(), eventCount, lastBatch));
    }
    if (batch.getModelVersion() != modelVersion) {
      isValid = false;
      violations.addViolation(
          Invariant.MODEL_VERSION_IS_EXACT,
          "batch %d has model version %d, expected %d"
              .formatted(batch.getBatch(), batch.getModelVersion(), modelVersion));
    }
    nextOffset = batch.getFirstOffset() + eventCount;
    lastBatch = batch.getBatch();
    return isValid;
  }

  private long[] checkSequences(ResultBatch batch, long[] eventIds, BitSet wrongRows) {
    long[] uniqueIds = eventIds.clone();
    long periodStart = 0;
    for (int row = 0; row < eventIds.length; row++) {
      int producer = EventIds.getProducer(eventIds[row]);
      long sequence = EventIds.getSequence(eventIds[row]);
      if (producer >= nextSequences.length) {
        wrongRows.set(row);
        violations.addViolation(
            Invariant.EVENTS_HAVE_ONE_RESULT,
            "offset %d has event_id %d, which this run did not send"
                .formatted(batch.getFirstOffset() + row, eventIds[row]));
        continue;
      }
      long expected = nextSequences[producer];
      if (periodStart + sequence != expected) {
        // Of the events that have this id, the result is taken to be of the nearest one.
        periodStart =
            Math.max(0, Math.floorDiv(expected - sequence + idPeriod / 2, idPeriod)) * idPeriod;
      }
      sequence += periodStart;
      uniqueIds[row] += periodStart;
      if (sequence != expected) {
        wrongRows.set(row);
        violations.addViolation(
            sequence < expected
                ? Invariant.EVENTS_HAVE_ONE_RESULT
                : Invariant.PRODUCER_ORDER_IS_KEPT,
            "offset %d has event %d of producer %d, expected event %d"
                .formatted(batch.getFirstOffset() + row, sequence, producer, expected));
      }
      nextSequences[producer] = Math.max(expected, sequence + 1);
    }
    return uniqueIds;
  }
}
