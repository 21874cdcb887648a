package io.ecstream.cli.replay;

import io.ecstream.client.Result;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Compares results, in offset order, with the uncoded run of their events. Every method throws
 * {@link IllegalArgumentException} at the first disagreement.
 */
final class ReplayChecker {
  private final Job job;
  private final Learner learner;
  private final ReferenceRun reference;
  private final EventFinder finder;
  private final NavigableMap<Long, double[]> pendingImports;

  // The current micro-batch.
  private final List<Result> results = new ArrayList<>();
  private final ByteBuffer features;
  private final ByteBuffer labels;
  private final ByteBuffer sampleWeights;

  private long nextOffset;
  private long batchCount;

  /** {@code imports} maps the batch number of each model import to its coefficients. */
  ReplayChecker(Job job, EventFinder finder, Map<Long, double[]> imports) {
    this.job = job;
    this.learner = new Learner(job);
    this.reference = new ReferenceRun(job);
    this.finder = finder;
    this.pendingImports = new TreeMap<>(imports);
    int columnBytes = job.getBatchEventLimit() * Double.BYTES;
    features = LittleEndian.allocateBytes(columnBytes * job.getFeatureCount());
    labels = LittleEndian.allocateBytes(columnBytes);
    sampleWeights = LittleEndian.allocateBytes(columnBytes);
  }

  void addResult(Result result) throws InterruptedException {
    if (result.offset() != nextOffset) {
      throw createMismatch(
          result, "expected offset %d; the results must be complete from 0".formatted(nextOffset));
    }
    if (!results.isEmpty() && result.batch() != results.getLast().batch()) {
      if (result.batch() < results.getLast().batch()) {
        throw createMismatch(result, "the batch number decreases to " + result.batch());
      }
      checkBatch();
    }
    if (results.size() == job.getBatchEventLimit()) {
      throw createMismatch(
          result, "batch %d has more than %d events".formatted(result.batch(), results.size()));
    }
    EventFinder.Key key = new EventFinder.Key(result.stream(), result.eventId(), result.label());
    EventFinder.Event event = finder.takeEvent(key);
    if (event == null) {
      throw createMismatch(result, "the result is a duplicate or has no input event (" + key + ")");
    }
    results.add(result);
    features.put(event.features());
    labels.putDouble(result.label());
    sampleWeights.putDouble(event.sampleWeight());
    nextOffset++;
  }

  /** Checks the results that were added since the last call, as one micro-batch. */
  void checkBatch() {
    if (results.isEmpty()) {
      return;
    }
    Map<Long, double[]> dueImports = pendingImports.headMap(results.getFirst().batch());
    dueImports.values().forEach(reference::importCoefficients);
    dueImports.clear();
    long version = reference.getModel().getVersion();
    learner.standardizeRows(features.flip());
    double[] predictions = reference.processBatch(features, labels.flip(), sampleWeights.flip());
    for (int row = 0; row < predictions.length; row++) {
      checkResult(results.get(row), version, predictions[row]);
    }
    results.clear();
    features.clear();
    labels.clear();
    sampleWeights.clear();
    batchCount++;
  }

  long getBatchCount() {
    return batchCount;
  }

  private static void checkResult(Result result, long version, double prediction) {
    if (result.modelVersion() != version) {
      throw createMismatch(
          result,
          "model_version is %d, expected %d; pass --import BATCH=FILE for each model import of the run"
              .formatted(result.modelVersion(), version));
    }
    if (Double.compare(result.prediction(), prediction) != 0) {
      throw createMismatch(
          result, "probability is %s, expected %s".formatted(result.prediction(), prediction));
    }
  }

  private static IllegalArgumentException createMismatch(Result result, String reason) {
    return new IllegalArgumentException(
        "mismatch at offset %d: %s".formatted(result.offset(), reason));
  }
}
