import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;

/**
 * Prints the median time from the send of a single event to its acknowledgement and its result.
 * Arguments: CONFIG_FILE EVENT_COUNT.
 */
public final class IdleLatency {
  public static void main(String[] arguments) throws Exception {
    ClusterConfig cluster = ClusterConfigFile.read(Path.of(arguments[0]));
    ClientConfig config = ClientConfigs.create(cluster);
    int eventCount = Integer.parseInt(arguments[1]);
    double[] features = new double[cluster.job().getFeatureCount()];
    Random random = new Random(1);
    try (Producer producer = Producer.open(config, "idle-latency");
        Subscriber subscriber = Subscriber.open(config, "default")) {
      for (int maxPauseMillis : new int[] {40, 0}) {
        for (boolean isLabelled : new boolean[] {false, true}) {
          long[] ackNanos = new long[eventCount];
          long[] resultNanos = new long[eventCount];
          for (int index = 0; index < eventCount; index++) {
            Event event =
                isLabelled
                    ? Event.createLabelled("idle", index, index % 2, features)
                    : Event.createUnlabelled("idle", index, features);
            long startNanos = System.nanoTime();
            producer.send(event).get();
            ackNanos[index] = System.nanoTime() - startNanos;
            while (subscriber.poll(Duration.ofSeconds(1)).isEmpty()) {}
            resultNanos[index] = System.nanoTime() - startNanos;
            Thread.sleep(random.nextInt(maxPauseMillis + 1));
          }
          System.out.printf(
              "pause 0..%d ms, labelled %b: ack %.1f ms, result %.1f ms%n",
              maxPauseMillis, isLabelled, getMedianMillis(ackNanos), getMedianMillis(resultNanos));
        }
      }
      subscriber.commit(subscriber.getNextOffset());
    }
  }

  private static double getMedianMillis(long[] nanos) {
    Arrays.sort(nanos);
    return nanos[nanos.length / 2] / 1e6;
  }
}
