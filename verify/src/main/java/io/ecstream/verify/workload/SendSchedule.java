package io.ecstream.verify.workload;

import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The scheduled send time of every event of an open-loop load.
 *
 * <p>Time 0 is the start of the measurement. The warm-up has negative times: the rate rises
 * linearly to the warm-up rate during its first half and is constant during the second. Producer
 * {@code p} sends one event in every {@code stride(p)}, so that its event {@code sequence} is
 * number {@code sequence * stride(p) + p} overall. Without skew, every stride is the number of
 * producers.
 *
 * <p>With bursts, a producer's events are due in groups of {@code burstEventCount}, all at one time
 * within the period that they would otherwise span.
 */
public final class SendSchedule {
  /** Multiples of the golden ratio spread the phases of the bursts evenly. */
  private static final double PHASE_STRIDE = 0.6180339887498949;

  private final int producerCount;
  private final int burstEventCount;
  private final double[] strides;
  private final double eventsPerNano;
  private final long warmUpNanos;
  private final long durationNanos;
  private final double rampNanos;
  private final double warmUpEventsPerNano;
  private final double rampEventCount;
  private final double warmUpEventCount;

  /** Creates a schedule whose warm-up reaches the measured rate. */
  public SendSchedule(
      double eventsPerSecond, int producerCount, Duration warmUp, Duration duration) {
    this(eventsPerSecond, eventsPerSecond, producerCount, 0, 1, warmUp, duration);
  }

  /** The rate of producer {@code p} is proportional to {@code (p + 1) ^ -producerSkew}. */
  public SendSchedule(
      double eventsPerSecond,
      double warmUpEventsPerSecond,
      int producerCount,
      double producerSkew,
      int burstEventCount,
      Duration warmUp,
      Duration duration) {
    this.producerCount = producerCount;
    this.burstEventCount = burstEventCount;
    double[] weights =
        IntStream.rangeClosed(1, producerCount)
            .mapToDouble(rank -> StrictMath.pow(rank, -producerSkew))
            .toArray();
    double weightSum = Arrays.stream(weights).sum();
    this.strides = Arrays.stream(weights).map(weight -> weightSum / weight).toArray();
    this.eventsPerNano = eventsPerSecond / 1e9;
    this.warmUpEventsPerNano = warmUpEventsPerSecond / 1e9;
    this.warmUpNanos = warmUp.toNanos();
    this.durationNanos = duration.toNanos();
    this.rampNanos = warmUpNanos / 2.0;
    this.rampEventCount = warmUpEventsPerNano * rampNanos / 2;
    this.warmUpEventCount = rampEventCount + warmUpEventsPerNano * rampNanos;
  }

  public int getProducerCount() {
    return producerCount;
  }

  /** Returns the measured rate of {@code producer}; the last one has the lowest. */
  public double getEventsPerNano(int producer) {
    return eventsPerNano / strides[producer];
  }

  public long getWarmUpNanos() {
    return warmUpNanos;
  }

  public long getDurationNanos() {
    return durationNanos;
  }

  /** Returns the time at which event {@code sequence} of {@code producer} is due. */
  public long getSendNanos(int producer, long sequence) {
    double eventNumber = computeEventNumber(producer, sequence);
    if (eventNumber >= warmUpEventCount) {
      return Math.round((eventNumber - warmUpEventCount) / eventsPerNano);
    }
    double elapsedNanos =
        eventNumber >= rampEventCount
            ? rampNanos / 2 + eventNumber / warmUpEventsPerNano
            : Math.sqrt(2 * eventNumber * rampNanos / warmUpEventsPerNano);
    return Math.round(elapsedNanos) - warmUpNanos;
  }

  /** Returns the number of events of {@code producer} that are due before {@code timeNanos}. */
  public long countEventsBefore(int producer, long timeNanos) {
    long low = 0;
    long high =
        (long) ((warmUpEventCount + durationNanos * eventsPerNano) / strides[producer])
            + burstEventCount
            + 1;
    long endNanos = Math.min(timeNanos, durationNanos);
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getSendNanos(producer, middle) < endNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the number of events of all producers that are due before {@code timeNanos}. */
  public long countEventsBefore(long timeNanos) {
    long eventCount = 0;
    for (int producer = 0; producer < producerCount; producer++) {
      eventCount += countEventsBefore(producer, timeNanos);
    }
    return eventCount;
  }

  /** Returns the number of events that are due after the warm-up. */
  public long countMeasuredEvents() {
    return countEventsBefore(durationNanos) - countEventsBefore(0);
  }

  private double computeEventNumber(int producer, long sequence) {
    if (burstEventCount == 1) {
      return (double) sequence * strides[producer] + producer;
    }
    double phase = producer * PHASE_STRIDE - Math.floor(producer * PHASE_STRIDE);
    long firstSequence = sequence - sequence % burstEventCount;
    return ((double) firstSequence + phase * burstEventCount) * strides[producer];
  }
}
