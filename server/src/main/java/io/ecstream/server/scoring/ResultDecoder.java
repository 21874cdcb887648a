package io.ecstream.server.scoring;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.payload.HashedRows;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the replies of micro-batches into results, on worker threads. */
final class ResultDecoder {
  /** Most runs take one task, of up to 1 ms. A longer one is divided between the workers. */
  private static final int BATCHES_PER_WORKER_TASK = 32;

  /** What a worker needs of a task, which itself belongs to the role thread. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Input(
      OrderedBatch entry,
      PackedEvents events,
      Learner learner,
      Model model,
      @Nullable PieceReply[] replies)
      implements HashedRows.ScoringInput {}

  private final Environment environment;
  private final ErasureCode code;
  private final JobCatalog jobs;
  private final ScoringMetrics metrics;
  private final List<BatchTask> queuedTasks = new ArrayList<>();

  ResultDecoder(
      Environment environment, ErasureCode code, JobCatalog jobs, ScoringMetrics metrics) {
    this.environment = environment;
    this.code = code;
    this.jobs = jobs;
    this.metrics = metrics;
  }

  /** Replies that arrive before {@link #startWorkers} still save decoding work. */
  void queueTask(BatchTask task, long nowNanos) {
    task.startDecoding(nowNanos);
    queuedTasks.add(task);
  }

  /** A task waits for its scoring model, since its replies can precede this sink's update chain. */
  void startWorkers() {
    if (queuedTasks.isEmpty()) {
      return;
    }
    List<BatchTask> readyTasks = new ArrayList<>();
    queuedTasks.removeIf(
        task -> task.isDiscarded() || (task.findScoringModel() != null && readyTasks.add(task)));
    for (List<BatchTask> tasks : Lists.partition(readyTasks, BATCHES_PER_WORKER_TASK)) {
      List<Input> inputs = tasks.stream().map(this::collectInput).toList();
      environment.compute(
          () -> decodeResults(inputs),
          results -> {
            for (int index = 0; index < tasks.size(); index++) {
              tasks.get(index).finishDecoding(results.get(index));
            }
          });
    }
  }

  private Input collectInput(BatchTask task) {
    return new Input(
        task.entry,
        Objects.requireNonNull(task.findEvents()),
        jobs.getLearner(task.entry.getJobEpoch()),
        Objects.requireNonNull(task.findScoringModel()),
        task.replies.copyReplies());
  }

  /** Returns the products of each piece, or null if it has not replied. */
  private @Nullable ByteBuffer[] viewProducts(Input input) {
    @Nullable ByteBuffer[] products = new ByteBuffer[code.getPieceCount()];
    for (int index = 0; index < products.length; index++) {
      PieceReply reply = input.replies()[index];
      if (reply != null) {
        products[index] = ByteStrings.viewArray(reply.getProducts());
      } else if (index < code.getDataPieceCount()) {
        metrics.decodedErasures().increment();
      }
    }
    return products;
  }

  private List<ResultBatch> decodeResults(List<Input> inputs) {
    Iterator<double @Nullable []> hashedSums = HashedRows.sumHashedWeights(inputs).iterator();
    return inputs.stream().map(input -> decodeResults(input, hashedSums.next())).toList();
  }

  private ResultBatch decodeResults(Input input, double @Nullable [] hashedSums) {
    Learner learner = input.learner();
    double[] coefficients = input.model().getCoefficients();
    double[] margins =
        code.decodeMargins(
            viewProducts(input),
            input.entry().getEventCount(),
            coefficients[coefficients.length - 1],
            hashedSums);
    ResultBatch results =
        ResultBatch.newBuilder()
            .setBatch(input.entry().getBatch())
            .setFirstOffset(input.entry().getFirstOffset())
            .setModelVersion(input.model().getVersion())
            .setPackedEvents(input.events().toBuilder().clearFeatures())
            .setPredictions(UnsafeByteOperations.unsafeWrap(learner.computePredictions(margins)))
            .build();
    // The events are a view of a message that also holds training rows, which results must not pin.
    return Protobufs.parseMessage(ResultBatch.parser(), results.toByteString());
  }
}
