import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

// Reads the events of `ecstream bench` through subscriptions that partition its streams. Reports
// how much later than an unfiltered subscriber they get each result.
// Arguments: cluster.yaml, the subscription count, the duration in seconds.

final ConcurrentHashMap<Long, Long> arrivalNanosByBatch = new ConcurrentHashMap<>();
final Recorder delayMicros = new Recorder(2);
final LongAdder filteredCount = new LongAdder();
final LongAdder unfilteredCount = new LongAdder();
final LongAdder checksumDifference = new LongAdder();

void main(String[] arguments) throws Exception {
  ClientConfig config = ClientConfigs.createAdmin(ClusterConfigFile.read(Path.of(arguments[0])));
  int subscriptionCount = Integer.parseInt(arguments[1]);
  List<Subscriber> subscribers = new ArrayList<>();
  try (AdminClient admin = new AdminClient(config)) {
    admin.createSubscription("all", true);
    subscribers.add(startSubscriber(config, "all", false));
    for (int index = 0; index < subscriptionCount; index++) {
      StreamFilter.Builder filter = StreamFilter.newBuilder();
      for (int pair = index; pair < 26 * 26; pair += subscriptionCount) {
        filter.addPrefixes("%c%c".formatted('A' + pair / 26, 'A' + pair % 26));
      }
      String name = "depot-" + index;
      admin.createSubscription(
          CreateSubscriptionRequest.newBuilder().setName(name).setFilter(filter).build());
      subscribers.add(startSubscriber(config, name, true));
    }
  }
  IO.println("ready");
  for (int seconds = 0; seconds < Integer.parseInt(arguments[2]); seconds += 5) {
    Thread.sleep(5000);
    Histogram delays = delayMicros.getIntervalHistogram();
    System.out.printf(
        "%d results/s, delay p50 %d ms, p99.9 %d ms, %d failovers%n",
        delays.getTotalCount() / 5,
        delays.getValueAtPercentile(50) / 1000,
        delays.getValueAtPercentile(99.9) / 1000,
        subscribers.stream().mapToLong(Subscriber::getFailoverCount).sum());
  }
  System.out.printf(
      "%s filtered and %s unfiltered results, checksum difference %s%n",
      filteredCount, unfilteredCount, checksumDifference);
  System.exit(0);
}

Subscriber startSubscriber(ClientConfig config, String name, boolean isFiltered) throws Exception {
  Subscriber subscriber = Subscriber.open(config, name);
  Thread.ofPlatform().start(() -> readResults(subscriber, isFiltered));
  return subscriber;
}

void readResults(Subscriber subscriber, boolean isFiltered) {
  try {
    while (true) {
      List<ResultColumns> batches = subscriber.poll(Duration.ofDays(1));
      Long nowNanos = System.nanoTime();
      for (ResultColumns batch : batches) {
        long firstNanos = arrivalNanosByBatch.computeIfAbsent(batch.getBatch(), _ -> nowNanos);
        if (isFiltered) {
          delayMicros.recordValueWithCount(
              Math.max(0, nowNanos - firstNanos) / 1000, batch.getRowCount());
        }
        long checksum = 0;
        for (int row = 0; row < batch.getRowCount(); row++) {
          checksum +=
              (batch.getFirstOffset() + row)
                  * (batch.getEventId(row) ^ Double.doubleToRawLongBits(batch.getPrediction(row)));
        }
        checksumDifference.add(isFiltered ? checksum : -checksum);
        (isFiltered ? filteredCount : unfilteredCount).add(batch.getRowCount());
      }
      subscriber.commitAsync(subscriber.getNextOffset());
    }
  } catch (InterruptedException e) {
    throw new IllegalStateException(e);
  }
}
