package io.ecstream.bench.load;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.StartState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The baseline without network, disk or redundancy: the polling thread standardizes, scores and
 * trains on each request as one micro-batch.
 */
public final class SingleProcessTarget implements LoadTarget {
  private static final int MAX_QUEUED_REQUESTS = 1024;
  private static final int MAX_QUEUED_BYTES = 256 << 20;

  private final Job job;
  private final Learner learner;
  private final ReferenceRun run;
  private final ByteBuffer rows;
  private final BlockingQueue<EventColumns> requests;
  private long nextBatch;
  private long nextOffset;

  public SingleProcessTarget(Job job) {
    int requestBytes = job.getBatchEventLimit() * job.getFeatureCount() * Double.BYTES;
    requests =
        new ArrayBlockingQueue<>(Math.min(MAX_QUEUED_REQUESTS, MAX_QUEUED_BYTES / requestBytes));
    this.job = job;
    learner = new Learner(job);
    run = new ReferenceRun(job);
    rows =
        LittleEndian.allocateBytes(job.getBatchEventLimit() * job.getFeatureCount() * Double.BYTES);
  }

  @Override
  public StartState getStartState() {
    return StartState.createInitial(job);
  }

  @Override
  public Request prepareRequest(int producer, EventColumns events) {
    return () -> {
      requests.put(events);
      return CompletableFuture.completedFuture(Acknowledgement.ACCEPTED);
    };
  }

  @Override
  public List<ResultBatch> pollResults() throws InterruptedException {
    EventColumns events = requests.poll(50, TimeUnit.MILLISECONDS);
    return events == null ? List.of() : List.of(processBatch(events));
  }

  @Override
  public void close() {
    requests.clear();
  }

  private ResultBatch processBatch(EventColumns events) {
    events.getFeatures().copyTo(rows.clear());
    learner.standardizeRows(rows.flip());
    long modelVersion = run.getModel().getVersion();
    double[] predictions =
        run.processBatch(
            rows,
            Columns.viewColumn(events.getLabels()),
            Columns.viewColumn(events.getSampleWeights()));
    ResultBatch batch =
        ResultBatch.newBuilder()
            .setBatch(nextBatch++)
            .setFirstOffset(nextOffset)
            .setModelVersion(modelVersion)
            .setEvents(events.toBuilder().clearFeatures())
            .setPredictions(
                UnsafeByteOperations.unsafeWrap(LittleEndian.encodeDoubles(predictions)))
            .build();
    nextOffset += predictions.length;
    return batch;
  }
}
