import io.ecstream.client.ClientConfig;
import io.ecstream.client.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The Java clients of load.py, which passes the system properties. The first line of standard input
 * stops the producers, and the second is the offset at which the readers finish.
 */
final class JavaClients {
  static final Duration TIMEOUT = Duration.ofSeconds(180);

  interface Task {
    void run() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(System.getProperty("directory"));
    ClientConfig config = createConfig(directory, "client");
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicLong endOffset = new AtomicLong(Long.MAX_VALUE);
    try (RecordFile sends = new RecordFile(directory.resolve("sends-java.csv"));
        RecordFile changes = new RecordFile(directory.resolve("changes.csv"));
        RecordFile rows = new RecordFile(directory.resolve("rows-java.csv"));
        RecordFile positions = new RecordFile(directory.resolve("positions-java.csv"))) {
      List<Thread> writers = new ArrayList<>();
      var pool = RequestRecorder.readPool(directory.resolveSibling("pool.csv"));
      var recorder = new RequestRecorder(pool, sends);
      for (int index = 0; index < Integer.getInteger("producerCount"); index++) {
        var producer = new RecordingProducer(config, index, recorder);
        writers.add(startTask(() -> producer.sendEvents(isStopped)));
      }
      var changer = new ModelChanger(createConfig(directory, "admin"), directory, changes);
      writers.add(startTask(() -> changer.applyChanges(isStopped)));

      List<Thread> readers = new ArrayList<>();
      for (String description : System.getProperty("readers").split(",")) {
        var reader = new RecordingReader(config, description, rows, positions);
        readers.add(startTask(() -> reader.readResults(endOffset)));
      }

      IO.readln();
      isStopped.set(true);
      joinThreads(writers);
      Files.createFile(directory.resolve("java-stopped"));
      endOffset.set(Long.parseLong(IO.readln()));
      joinThreads(readers);
    } catch (Exception e) {
      haltProcess(e);
    }
    System.exit(0);
  }

  /** Any exception of {@code task} ends the process. */
  static Thread startTask(Task task) {
    return Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (Throwable e) {
            haltProcess(e);
          }
        });
  }

  private static void haltProcess(Throwable cause) {
    cause.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  static void joinThreads(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  static ClientConfig createConfig(Path directory, String identity) {
    Path tls = directory.resolveSibling("cluster").resolve("tls");
    return new ClientConfig(
        List.of(System.getProperty("sources").split(",")),
        List.of(System.getProperty("sinks").split(",")),
        new TlsFiles(
            tls.resolve("ca.pem"), tls.resolve(identity + ".pem"), tls.resolve(identity + ".key")),
        TIMEOUT,
        System.getProperty("clusterId"));
  }
}
