import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The times from the scheduled send of events until one point of the path. */
final class Latencies {
  private static final long MAX_MICROS = 600_000_000;

  private final Schedule schedule;
  private final Queue<Recorder> recorders = new ConcurrentLinkedQueue<>();

  /** For one thread. */
  final class Recorder {
    private final Histogram[] microsBySecond =
        Stream.generate(Latencies::createHistogram)
            .limit(schedule.getSecondCount())
            .toArray(Histogram[]::new);

    void recordArrival(long id, long nowNanos) {
      int second = schedule.findSecond(id);
      long micros = (nowNanos - schedule.computeSendNanos(id, second)) / 1000;
      microsBySecond[second].recordValue(Math.clamp(micros, 0, MAX_MICROS));
    }
  }

  Latencies(Schedule schedule) {
    this.schedule = schedule;
  }

  Recorder createRecorder() {
    Recorder recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  /** Returns a percentile of the events of some seconds, once the recorders have ended. */
  long computeMillis(int firstSecond, int endSecond, double percent) {
    Histogram micros = createHistogram();
    for (Recorder recorder : recorders) {
      for (int second = firstSecond; second < endSecond; second++) {
        micros.add(recorder.microsBySecond[second]);
      }
    }
    return Math.round(micros.getValueAtPercentile(percent) / 1000.0);
  }

  private static Histogram createHistogram() {
    return new Histogram(MAX_MICROS, 2);
  }
}
