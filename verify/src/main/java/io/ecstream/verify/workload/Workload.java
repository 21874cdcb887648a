package io.ecstream.verify.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Events as a pure function of a seed and an event id, so that a checker stores nothing about the
 * events that were sent. Thread-safe.
 *
 * <p>The rows come from a pool that is built once. Each producer cycles through it from its own
 * start index, so the columns of a request are views of the pool. A full pool's row count is prime,
 * so request boundaries differ in every cycle.
 */
public final class Workload {
  private static final int TARGET_POOL_ROWS = 350_000;
  private static final int TARGET_POOL_BYTES = 112_000_000;

  /** Multiples of the golden ratio keep the start indexes apart for any number of producers. */
  private static final double PRODUCER_STRIDE = 0.6180339887498949;

  private final Job job;
  private final int rowBytes;
  private final int rowCount;
  private final ByteString streamLengths;
  private final ByteString streamNames;
  private final int[] streamNameOffsets;
  private final ByteBuffer labels;
  private final ByteString features;

  /** Creates Gaussian events whose features have the offsets and scales of {@code job}. */
  public Workload(Job job, long seed, double labelShare) {
    this(job, SyntheticData.GAUSSIAN, seed, labelShare);
  }

  /** A dataset that is smaller than the pool is repeated whole, with other labels retained. */
  public Workload(Job job, Dataset data, long seed, double labelShare) {
    this.job = job;
    rowBytes = job.getFeatureCount() * Double.BYTES;
    int maxRowCount = getMaxRowCount(job);
    EventColumns rows = data.createRows(job, seed, maxRowCount);
    int datasetRowCount = rows.getFeatures().size() / rowBytes;
    int repeatCount = maxRowCount / datasetRowCount;
    rowCount = datasetRowCount * repeatCount;
    streamLengths = wrapColumn(repeatColumn(rows.getStreamLengths(), repeatCount));
    streamNames = wrapColumn(repeatColumn(rows.getStreamNames(), repeatCount));
    features = wrapColumn(repeatColumn(rows.getFeatures(), repeatCount));
    labels = repeatColumn(rows.getLabels(), repeatCount);
    sampleLabels(labels, labelShare, new SplittableRandom(seed).split());
    streamNameOffsets = new int[rowCount + 1];
    ByteBuffer lengths = Columns.viewColumn(streamLengths);
    for (int row = 0; row < rowCount; row++) {
      streamNameOffsets[row + 1] = streamNameOffsets[row] + lengths.getChar();
    }
  }

  /** Returns the main job for Gaussian events. */
  public static Job createJob(int featureCount) {
    return SyntheticData.GAUSSIAN.createJob(featureCount);
  }

  /** Returns the row count of a full pool. */
  public static int getMaxRowCount(Job job) {
    int targetRowCount =
        Math.min(TARGET_POOL_ROWS, TARGET_POOL_BYTES / (job.getFeatureCount() * Double.BYTES));
    return BigInteger.valueOf(targetRowCount).nextProbablePrime().intValueExact();
  }

  public Job getJob() {
    return job;
  }

  /** Returns the number of rows in the pool. */
  public int getRowCount() {
    return rowCount;
  }

  /** Returns the index in the pool of the row of {@code eventId}. */
  public int getRowIndex(long eventId) {
    long startIndex = (long) (EventIds.getProducer(eventId) * PRODUCER_STRIDE * rowCount);
    return (int) ((startIndex + EventIds.getSequence(eventId)) % rowCount);
  }

  /** Returns NaN for a row without a label. */
  public double getLabel(int rowIndex) {
    return labels.getDouble(rowIndex * Double.BYTES);
  }

  /** Returns views of the rows from {@code startIndex} to {@code endIndex}, without event ids. */
  public EventColumns.Builder viewRows(int startIndex, int endIndex) {
    return EventColumns.newBuilder()
        .setStreamLengths(
            streamLengths.substring(startIndex * Character.BYTES, endIndex * Character.BYTES))
        .setStreamNames(
            streamNames.substring(streamNameOffsets[startIndex], streamNameOffsets[endIndex]))
        .setLabels(wrapColumn(labels).substring(startIndex * Double.BYTES, endIndex * Double.BYTES))
        .setFeatures(features.substring(startIndex * rowBytes, endIndex * rowBytes));
  }

  /** Returns a checksum of the pool, by which two processes compare their workloads. */
  public long computeChecksum() {
    CRC32C checksum = new CRC32C();
    for (ByteString column : List.of(streamLengths, streamNames, wrapColumn(labels), features)) {
      checksum.update(column.asReadOnlyByteBuffer());
    }
    return checksum.getValue();
  }

  static ByteString wrapColumn(ByteBuffer column) {
    return UnsafeByteOperations.unsafeWrap(column.array(), column.arrayOffset(), column.limit());
  }

  private static ByteBuffer repeatColumn(ByteString column, int repeatCount) {
    ByteBuffer repeated = LittleEndian.allocateBytes(column.size() * repeatCount);
    for (int index = 0; index < repeatCount; index++) {
      column.copyTo(repeated);
    }
    return repeated.flip();
  }

  /** Removes random labels until about {@code labelShare} of the rows have one. */
  private static void sampleLabels(ByteBuffer labels, double labelShare, SplittableRandom random) {
    double[] values = LittleEndian.decodeDoubles(labels);
    long labelledCount = Arrays.stream(values).filter(Double::isFinite).count();
    double retainedShare = labelShare * values.length / labelledCount;
    for (int row = 0; row < values.length; row++) {
      if (random.nextDouble() >= retainedShare) {
        labels.putDouble(row * Double.BYTES, Double.NaN);
      }
    }
  }
}
