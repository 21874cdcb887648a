package io.ecstream.bench.check;

import io.ecstream.bench.workload.EventIds;
import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Compares every result of a {@link Workload} with the uncoded run. The calling thread checks the
 * order and runs the update chain; a pool checks streams, labels and predictions. A result counts
 * as checked only once all of that is done.
 */
public final class ResultChecker implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 4;
  private static final int TASK_EVENT_COUNT = 8192;
  private static final int MAX_QUEUED_TASKS = 256;

  private final Violations violations;
  private final ReferenceChain chain;
  private final PredictionChecker predictionChecker;
  private final ThreadPoolExecutor pool;
  private final int maxBatchEvents;
  private final long[] nextSequences;
  private final AtomicLong checkedCount = new AtomicLong();
  private final AtomicLong wrongCount = new AtomicLong();
  private final List<Runnable> pendingChecks = new ArrayList<>();
  private int pendingEventCount;
  private long nextOffset;
  private long lastBatch = -1;

  public ResultChecker(
      Workload workload, int producerCount, StartState start, Violations violations) {
    this.violations = violations;
    Learner learner = new Learner(workload.getJob());
    chain = new ReferenceChain(workload, learner, start);
    predictionChecker = new PredictionChecker(workload, learner, violations);
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
            Thread.ofPlatform().daemon().name("prediction-checker-", 0).factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
    maxBatchEvents = workload.getJob().getBatchEventLimit();
    nextSequences = new long[producerCount];
    nextOffset = start.nextOffset();
  }

  /** Checks the next micro-batch, which must be complete. */
  public void checkBatch(ResultBatch batch) {
    long[] eventIds = EventIds.readEventIds(batch);
    BitSet wrongRows = new BitSet();
    if (!checkHeader(batch, eventIds.length)) {
      wrongRows.set(0, eventIds.length);
    }
    checkSequences(batch, eventIds, wrongRows);
    double[] coefficients = chain.getCoefficients();
    chain.applyBatch(eventIds);
    pendingChecks.add(
        () -> {
          predictionChecker.checkBatch(batch, eventIds, coefficients, wrongRows);
          wrongCount.addAndGet(wrongRows.cardinality());
          checkedCount.addAndGet(eventIds.length);
        });
    pendingEventCount += eventIds.length;
    if (pendingEventCount >= TASK_EVENT_COUNT) {
      submitPendingChecks();
    }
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
    return chain.getModelVersion();
  }

  public long getCheckedCount() {
    return checkedCount.get();
  }

  public long getWrongCount() {
    return wrongCount.get();
  }

  /** Waits for the checks of every micro-batch so far. */
  @Override
  public void close() {
    submitPendingChecks();
    pool.close();
  }

  private void submitPendingChecks() {
    List<Runnable> checks = List.copyOf(pendingChecks);
    pendingChecks.clear();
    pendingEventCount = 0;
    pool.execute(() -> checks.forEach(Runnable::run));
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
    if (batch.getModelVersion() != chain.getModelVersion()) {
      isValid = false;
      violations.addViolation(
          Invariant.MODEL_VERSION_IS_EXACT,
          "batch %d has model version %d, expected %d"
              .formatted(batch.getBatch(), batch.getModelVersion(), chain.getModelVersion()));
    }
    nextOffset = batch.getFirstOffset() + eventCount;
    lastBatch = batch.getBatch();
    return isValid;
  }

  private void checkSequences(ResultBatch batch, long[] eventIds, BitSet wrongRows) {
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
  }
}
