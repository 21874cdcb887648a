package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.verify.check.Invariant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.DoubleStream;

/** The results and models of the {@link ReferenceRun} over the committed order. */
final class ExpectedResults {

  private final ReferenceRun run;
  private final NavigableMap<Long, ResultBatch> resultsByOffset = new TreeMap<>();

  /** The model that scores each entry, and then the latest model. */
  private final List<Model> models = new ArrayList<>();

  private final List<Job> jobs = new ArrayList<>();
  private final NavigableMap<Long, Job> jobsByFirstVersion = new TreeMap<>();

  /** Each repeats one entry on another instance, without training if its argument is true. */
  private final List<BiConsumer<ExpectedResults, Boolean>> steps = new ArrayList<>();

  /** The models with hashed weights that may be imported, by their bytes, which lack the table. */
  private final Map<ByteString, Model> importsByBytes = new HashMap<>();

  /** The events that the first read of each offset has returned. */
  private final Map<Long, EventColumns> readEventsByOffset = new HashMap<>();

  private long endOffset;
  private int changeCount;

  ExpectedResults(Job job) {
    jobs.add(job);
    jobsByFirstVersion.put(0L, job);
    run = new ReferenceRun(job);
    models.add(run.getModel());
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns the micro-batches that hold {@code offset} or a later one. */
  Collection<ResultBatch> getResultsFrom(long offset) {
    return offset >= endOffset
        ? List.of()
        : resultsByOffset.tailMap(getBatchAt(offset).getFirstOffset()).values();
  }

  ResultBatch getBatchAt(long offset) {
    Invariant.EVENTS_HAVE_ONE_RESULT.requireCondition(
        offset < endOffset, () -> "offset " + offset + " has a result but no event");
    return resultsByOffset.floorEntry(offset).getValue();
  }

  /** Returns the job of each epoch. */
  List<Job> getJobs() {
    return jobs;
  }

  Job getJobOfVersion(long version) {
    return jobsByFirstVersion.floorEntry(version).getValue();
  }

  Model getModel(long nextBatch) {
    return models.get((int) nextBatch);
  }

  int getChangeCount() {
    return changeCount;
  }

  /**
   * Returns the results of the same order if the micro-batches {@code untrainedBatches} do not
   * train.
   */
  ExpectedResults omitTraining(Set<Long> untrainedBatches) {
    ExpectedResults other = new ExpectedResults(jobs.getFirst());
    for (int batch = 0; batch < steps.size(); batch++) {
      steps.get(batch).accept(other, untrainedBatches.contains((long) batch));
    }
    return other;
  }

  /** Returns the results of the same order if the first job is {@code job}. */
  ExpectedResults recomputeWithJob(Job job) {
    ExpectedResults other = new ExpectedResults(job);
    steps.forEach(step -> step.accept(other, false));
    return other;
  }

  void addImportCandidate(Model model) {
    importsByBytes.put(ByteString.copyFrom(model.toBytes()), model);
  }

  void appendChange(OrderedBatch entry, Job job) {
    steps.add((other, _) -> other.appendChange(entry, job));
    switch (entry.getChangeKind()) {
      case CHANGE_KIND_JOB_UPDATE -> {
        jobs.add(job);
        run.updateJob(job);
        jobsByFirstVersion.put(run.getModel().getVersion(), job);
      }
      case CHANGE_KIND_PROMOTION -> {
        jobs.add(job);
        run.promoteModel(Objects.requireNonNull(importsByBytes.get(entry.getRestoredModel())), job);
        jobsByFirstVersion.put(run.getModel().getVersion(), job);
      }
      case CHANGE_KIND_ROLLBACK -> {
        long version =
            Model.fromBytes(entry.getRestoredModel().asReadOnlyByteBuffer()).getVersion();
        run.restoreModel(
            models.stream()
                .filter(model -> model.getVersion() == version)
                .findFirst()
                .orElseThrow(),
            getJobOfVersion(version));
      }
      case CHANGE_KIND_FREEZE -> run.setFrozen(true);
      case CHANGE_KIND_UNFREEZE -> run.setFrozen(false);
      default -> {
        if (entry.hasImportedModel()) {
          run.importCoefficients(toArray(entry.getImportedModel()));
        } else {
          run.restoreModel(
              Objects.requireNonNull(importsByBytes.get(entry.getRestoredModel())), job);
        }
      }
    }
    changeCount++;
    models.add(run.getModel());
  }

  /** Returns the events of {@code request} with the feature columns of the latest job. */
  EventColumns convertEvents(ProduceRequest request) {
    List<String> sentNames = jobs.get((int) request.getJobEpoch()).getFeatureNames();
    int[] columns =
        jobs.getLast().getFeatureNames().stream().mapToInt(sentNames::indexOf).toArray();
    double[] sent =
        LittleEndian.decodeDoubles(Columns.viewColumn(request.getEvents().getFeatures()));
    double[] values = new double[sent.length / sentNames.size() * columns.length];
    for (int index = 0; index < values.length; index++) {
      int column = columns[index % columns.length];
      values[index] =
          column < 0 ? Double.NaN : sent[index / columns.length * sentNames.size() + column];
    }
    return request.getEvents().toBuilder()
        .setFeatures(ByteString.copyFrom(LittleEndian.encodeDoubles(values)))
        .build();
  }

  void appendMicroBatch(List<EventColumns> parts) {
    steps.add(
        (other, isUntrained) ->
            other.appendMicroBatch(
                isUntrained ? parts.stream().map(ExpectedResults::removeLabels).toList() : parts));
    EventColumns events = Columns.concatenateEvents(parts);
    ByteBuffer rows = ByteBuffer.wrap(events.getFeatures().toByteArray());
    run.getLearner().standardizeRows(rows);
    double[] predictions =
        run.processBatch(
            rows,
            Columns.viewColumn(events.getLabels()),
            Columns.viewColumn(events.getSampleWeights()));
    resultsByOffset.put(
        endOffset,
        ResultBatch.newBuilder()
            .setBatch(models.size() - 1L)
            .setFirstOffset(endOffset)
            .setModelVersion(models.getLast().getVersion())
            .setEvents(events.toBuilder().clearFeatures().clearSampleWeights())
            .setPredictions(ByteString.copyFrom(LittleEndian.encodeDoubles(predictions)))
            .build());
    endOffset += predictions.length;
    models.add(run.getModel());
  }

  void verifyResults(ResultBatch actual) {
    long offset = actual.getFirstOffset();
    ResultBatch expected = Columns.sliceResults(getBatchAt(offset), offset);
    Invariant.BATCHES_ARE_ORDERED.requireCondition(
        actual.getBatch() == expected.getBatch(),
        () ->
            "offset %d is in micro-batch %d, not %d"
                .formatted(offset, actual.getBatch(), expected.getBatch()));
    Invariant.RESULTS_MATCH_EVENTS.requireCondition(
        clearDefaultColumns(actual.getEvents()).equals(clearDefaultColumns(expected.getEvents())),
        () -> "the results at offset " + offset + " are of other events");
    Invariant.RESULTS_MATCH_EVENTS.requireCondition(
        readEventsByOffset
            .computeIfAbsent(offset, _ -> actual.getEvents())
            .equals(actual.getEvents()),
        () -> "two reads of offset " + offset + " have returned different bytes");
    Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
        actual.getModelVersion() == expected.getModelVersion(),
        () ->
            "offset %d has model version %d, not %d"
                .formatted(offset, actual.getModelVersion(), expected.getModelVersion()));
    Invariant.PREDICTIONS_ARE_EXACT.requireCondition(
        actual.getPredictions().equals(expected.getPredictions()),
        () -> "the predictions at offset " + offset + " differ from the reference run");
  }

  /**
   * The protocol allows an optional column to be empty if it has only defaults. A micro-batch keeps
   * such a column if its segment also had a rejected request with values in it.
   */
  private static EventColumns clearDefaultColumns(EventColumns events) {
    EventColumns.Builder builder = events.toBuilder();
    int eventCount = Columns.countEvents(events);
    double[] served = LittleEndian.decodeDoubles(Columns.viewColumn(events.getServedPredictions()));
    if (served.length == eventCount && Arrays.stream(served).allMatch(Double::isNaN)) {
      builder.clearServedPredictions();
    }
    if (events
        .getTextIdLengths()
        .equals(ByteString.copyFrom(new byte[eventCount * Character.BYTES]))) {
      builder.clearTextIdLengths();
    }
    return builder.build();
  }

  /** Checks an export that was requested when {@code committedBatchCount} entries existed. */
  void verifyExport(ExportModelResponse export, long committedBatchCount) {
    Model expected = models.get((int) export.getNextBatch());
    Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
        export.getNextBatch() >= committedBatchCount
            && export.getModelVersion() == expected.getVersion()
            && export
                .getCoefficients()
                .equals(
                    ModelMessages.exportCoefficients(
                        jobsByFirstVersion.floorEntry(expected.getVersion()).getValue(), expected)),
        () ->
            "the export after %d entries is %s, not %s"
                .formatted(committedBatchCount, export, expected));
  }

  /** Checks that {@code coefficients} took effect at entry {@code batch}. */
  void verifyImport(Coefficients coefficients, long batch) {
    Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
        Arrays.equals(toArray(coefficients), models.get((int) batch + 1).getCoefficients()),
        () -> "entry " + batch + " is not the import that its response names");
  }

  void verifyRefusedImport(Coefficients coefficients) {
    double[] values = toArray(coefficients);
    Invariant.REFUSALS_SAVE_NOTHING.requireCondition(
        models.stream().noneMatch(model -> Arrays.equals(values, model.getCoefficients())),
        () -> "a refused import is ordered");
  }

  private static EventColumns removeLabels(EventColumns events) {
    double[] labels = new double[Columns.countEvents(events)];
    Arrays.fill(labels, Double.NaN);
    return events.toBuilder()
        .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(labels)))
        .build();
  }

  private static double[] toArray(Coefficients coefficients) {
    return DoubleStream.concat(
            coefficients.getWeightsList().stream().mapToDouble(Double::doubleValue),
            DoubleStream.of(coefficients.getIntercept()))
        .toArray();
  }
}
