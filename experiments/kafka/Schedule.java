import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The send time of each event id. Before each step, the rate rises linearly from the previous one;
 * those seconds are not reported. Thread-safe.
 */
final class Schedule {
  private static final int WARM_UP_SECONDS = 20;
  private static final int RAMP_SECONDS = 5;
  private static final long SECOND_NANOS = 1_000_000_000;

  record Step(int rate, int firstSecond, int endSecond) {}

  final List<Step> steps = new ArrayList<>();
  private final long[] firstIdBySecond;
  private final long startNanos = System.nanoTime() + SECOND_NANOS;
  private final long startMillis = System.currentTimeMillis() + 1000;

  /** Starts in one second. Each of {@code stepTexts} is RATE:SECONDS. */
  Schedule(List<String> stepTexts) {
    List<Long> firstIds = new ArrayList<>(List.of(0L));
    for (String text : stepTexts) {
      int[] values = Arrays.stream(text.split(":")).mapToInt(Integer::parseInt).toArray();
      long previousRate = steps.isEmpty() ? 0 : steps.getLast().rate();
      int rampSeconds = steps.isEmpty() ? WARM_UP_SECONDS : RAMP_SECONDS;
      int firstSecond = firstIds.size() - 1 + rampSeconds;
      for (int second = 1; second <= rampSeconds + values[1]; second++) {
        long increase = (values[0] - previousRate) * Math.min(second, rampSeconds) / rampSeconds;
        firstIds.add(firstIds.getLast() + Math.max(1, previousRate + increase));
      }
      steps.add(new Step(values[0], firstSecond, firstSecond + values[1]));
    }
    firstIdBySecond = firstIds.stream().mapToLong(Long::longValue).toArray();
  }

  int getSecondCount() {
    return firstIdBySecond.length - 1;
  }

  long getEventCount() {
    return firstIdBySecond[getSecondCount()];
  }

  int findSecond(long id) {
    int index = Arrays.binarySearch(firstIdBySecond, id);
    return Math.min(index < 0 ? -index - 2 : index, getSecondCount() - 1);
  }

  long getStartNanos(int second) {
    return startNanos + second * SECOND_NANOS;
  }

  long computeSendNanos(long id, int second) {
    long rate = firstIdBySecond[second + 1] - firstIdBySecond[second];
    return getStartNanos(second) + (id - firstIdBySecond[second]) * SECOND_NANOS / rate;
  }

  long convertEpochMillis(long epochMillis) {
    return startNanos + (epochMillis - startMillis) * 1_000_000;
  }
}
