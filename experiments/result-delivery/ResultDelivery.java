import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import java.lang.management.ManagementFactory;

// Reads a running cluster through a proxy for each sink, and disturbs the proxy that carries the
// results. Reports how much later than a directly connected subscriber the results arrive.
// Arguments: cluster.yaml, and the process ids of the sinks.

static final int EXTRA_SUBSCRIBER_COUNT = 8;

final Map<Long, Long> arrivalNanosByBatch = new ConcurrentHashMap<>();
final LongAccumulator maxDelayNanos = new LongAccumulator(Math::max, 0);
final LongAdder resultCount = new LongAdder();

enum Fault { NONE, CLOSE, PAUSE, STUTTER, LOSS, TENTH }

static final class Proxy {
  final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  final LongAdder byteCount = new LongAdder();
  volatile Fault fault = Fault.NONE;
  volatile double neededBytesPerNano;

  Proxy(String sinkAddress) throws IOException {
    int port = Integer.parseInt(sinkAddress.replaceAll(".*:", ""));
    Thread.ofPlatform().start(() -> acceptConnections(port));
  }

  void acceptConnections(int port) {
    try {
      while (true) {
        Socket client = server.accept();
        Socket sink = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.ofPlatform().start(() -> copyBytes(client, sink, false));
        Thread.ofPlatform().start(() -> copyBytes(sink, client, true));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void copyBytes(Socket source, Socket target, boolean isFromSink) {
    byte[] buffer = new byte[16 << 10];
    try (source; target) {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) > 0 && fault != Fault.CLOSE; ) {
        while (fault == Fault.PAUSE || (fault == Fault.STUTTER && System.currentTimeMillis() % 100 < 50)) {
          Thread.sleep(1);
        }
        if (isFromSink && fault == Fault.LOSS && Math.random() < 0.01) {
          Thread.sleep(200); // A retransmission timeout.
        } else if (isFromSink && fault == Fault.TENTH) {
          LockSupport.parkNanos((long) (10 * count / neededBytesPerNano));
        }
        target.getOutputStream().write(buffer, 0, count);
        byteCount.add(isFromSink ? count : 0);
      }
    } catch (IOException | InterruptedException _) {
      // The other direction has closed the sockets.
    }
  }
}

void main(String[] arguments) throws Exception {
  ClientConfig config = ClientConfigs.createAdmin(ClusterConfigFile.read(Path.of(arguments[0])));
  List<Proxy> proxies = List.of(new Proxy(config.sinkAddresses().get(0)), new Proxy(config.sinkAddresses().get(1)));
  AdminClient admin = new AdminClient(config);
  admin.createSubscription("measured", true);
  admin.createSubscription("direct", true);
  Set<Thread> otherThreads = Thread.getAllStackTraces().keySet();
  List<String> addresses = proxies.stream().map(proxy -> "127.0.0.1:" + proxy.server.getLocalPort()).toList();
  startSubscriber(new ClientConfig(List.of(), addresses), "measured");
  Thread ioThread =
      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().startsWith("ecstream-client") && !otherThreads.contains(thread))
          .findFirst()
          .orElseThrow();
  startSubscriber(config, "direct");
  Thread.sleep(8000);

  LongSupplier byteCount = () -> proxies.stream().mapToLong(proxy -> proxy.byteCount.sum()).sum();
  LongSupplier sinkNanos = () -> Stream.of(arguments).skip(1).mapToLong(this::readCpuNanos).sum();
  LongSupplier ioNanos = () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(ioThread.threadId());
  double[] base = measurePerResult(byteCount, ioNanos, sinkNanos);
  double neededBytesPerNano = base[0] * resultCount.sum() / 8e9;
  System.out.printf("%.2f M/s, %.1f bytes, I/O thread %.0f ns; worst delay, ms:", resultCount.sum() / 8e6, base[0], base[1]);
  for (Fault fault : Fault.values()) {
    proxies.forEach(proxy -> proxy.byteCount.reset());
    Thread.sleep(100);
    Proxy sender = Collections.max(proxies, Comparator.comparingLong(proxy -> proxy.byteCount.sum()));
    maxDelayNanos.reset();
    sender.neededBytesPerNano = neededBytesPerNano;
    sender.fault = fault;
    Thread.sleep(2500);
    sender.fault = Fault.NONE;
    Thread.sleep(1000);
    System.out.printf(" %s %d", fault, maxDelayNanos.get() / 1_000_000);
  }
  for (int index = 0; index < EXTRA_SUBSCRIBER_COUNT; index++) {
    admin.createSubscription("extra-" + index, true);
    startSubscriber(config, "extra-" + index);
  }
  Thread.sleep(2000);
  double extraNanos = measurePerResult(sinkNanos)[0] - base[2];
  System.out.printf("; sinks %.0f ns, and %.0f for each further subscriber%n", base[2], extraNanos / EXTRA_SUBSCRIBER_COUNT);
  Thread.setDefaultUncaughtExceptionHandler((_, _) -> {});
  for (var subscription : admin.listSubscriptions().getSubscriptionsList()) {
    if (!subscription.getName().equals("default")) {
      admin.deleteSubscription(subscription.getName());
    }
  }
  System.exit(0);
}

long readCpuNanos(String pid) {
  return ProcessHandle.of(Long.parseLong(pid)).orElseThrow().info().totalCpuDuration().orElseThrow().toNanos();
}

double[] measurePerResult(LongSupplier... counters) throws InterruptedException {
  long[] starts = Stream.of(counters).mapToLong(LongSupplier::getAsLong).toArray();
  resultCount.reset();
  Thread.sleep(8000);
  return IntStream.range(0, counters.length)
      .mapToDouble(index -> (double) (counters[index].getAsLong() - starts[index]) / resultCount.sum())
      .toArray();
}

void startSubscriber(ClientConfig config, String name) throws InterruptedException {
  Subscriber subscriber = Subscriber.open(config, name);
  Thread.ofPlatform().start(() -> readResults(subscriber, name));
}

void readResults(Subscriber subscriber, String name) {
  try {
    for (long commitNanos = System.nanoTime(); ; ) {
      List<ResultColumns> batches = subscriber.poll(Duration.ofDays(1));
      long nowNanos = System.nanoTime();
      for (ResultColumns batch : batches) {
        if (name.equals("direct")) {
          arrivalNanosByBatch.put(batch.getBatch(), nowNanos);
        } else if (name.equals("measured")) {
          maxDelayNanos.accumulate(nowNanos - arrivalNanosByBatch.getOrDefault(batch.getBatch(), nowNanos));
          resultCount.add(batch.getRowCount());
        }
      }
      if (nowNanos - commitNanos > 100_000_000) {
        commitNanos = nowNanos;
        subscriber.commitAsync(subscriber.getNextOffset());
      }
    }
  } catch (InterruptedException e) {
    throw new IllegalStateException(e);
  }
}
