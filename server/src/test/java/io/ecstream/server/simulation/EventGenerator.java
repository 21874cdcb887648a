package io.ecstream.server.simulation;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.TextHash;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/** Creates random events with unique ids, and a few extreme and missing values. */
class EventGenerator {
  private static final List<Double> SPECIAL_VALUES =
      List.of(Double.NaN, 0.0, Double.MIN_VALUE, 1e-200, 1e12, -1e200);

  private final RandomGenerator random;
  private final Job job;
  private final double labelShare;
  private long nextEventId;

  EventGenerator(RandomGenerator random, Job job) {
    this(random, job, Scenario.pickElement(random, List.of(0.02, 0.3, 1.0)));
  }

  EventGenerator(RandomGenerator random, Job job, double labelShare) {
    this.random = random;
    this.job = job;
    this.labelShare = labelShare;
  }

  /** Returns the events of one request. */
  EventColumns createEvents() {
    int eventCount = random.nextInt(1, job.getBatchEventLimit() + 1);
    ByteBuffer streamLengths = LittleEndian.allocateBytes(eventCount * Short.BYTES);
    ByteBuffer eventIds = LittleEndian.allocateBytes(eventCount * Long.BYTES);
    StringBuilder streamNames = new StringBuilder();
    for (int row = 0; row < eventCount; row++) {
      String stream = "s" + random.nextInt(200);
      streamNames.append(stream);
      streamLengths.putShort((short) stream.length());
      eventIds.putLong(nextEventId++);
    }
    int weightCount = random.nextInt(4) == 0 ? eventCount : 0;
    return EventColumns.newBuilder()
        .setStreamLengths(ByteString.copyFrom(streamLengths.flip()))
        .setStreamNames(ByteString.copyFromUtf8(streamNames.toString()))
        .setEventIds(ByteString.copyFrom(eventIds.flip()))
        .setLabels(createColumn(eventCount, this::drawLabel))
        .setSampleWeights(createColumn(weightCount, () -> random.nextDouble(3)))
        .setFeatures(createFeatures(job, eventCount))
        .build();
  }

  /** Returns the events of one request with the feature columns of a later job. */
  EventColumns createEventsForJob(Job laterJob) {
    EventColumns events = createEvents();

    return events.toBuilder()
        .setFeatures(createFeatures(laterJob, Columns.countEvents(events)))
        .build();
  }

  private ByteString createFeatures(Job featureJob, int eventCount) {
    Iterator<Feature> features = Iterables.cycle(featureJob.features()).iterator();
    return createColumn(
        eventCount * featureJob.getFeatureCount(),
        () ->
            features.next().isHashed()
                ? TextHash.hashText("x".repeat(random.nextInt(6)))
                : drawFeature());
  }

  private double drawLabel() {
    if (random.nextDouble() >= labelShare) {
      return Double.NaN;
    }
    return job.loss() == Loss.LOGISTIC ? random.nextInt(2) : random.nextGaussian();
  }

  double drawFeature() {
    return random.nextInt(100) == 0
        ? Scenario.pickElement(random, SPECIAL_VALUES)
        : random.nextGaussian();
  }

  static ByteString createColumn(int valueCount, DoubleSupplier values) {
    ByteBuffer column = LittleEndian.allocateBytes(valueCount * Double.BYTES);
    while (column.hasRemaining()) {
      column.putDouble(values.getAsDouble());
    }
    return ByteString.copyFrom(column.flip());
  }
}
