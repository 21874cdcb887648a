package io.ecstream.server.node;

import static io.ecstream.server.transport.LoopbackPorts.allocateAddress;
import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.server.consensus.ControllerDirectory;
import io.ecstream.server.consensus.FaultyDisk.Fault;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of controllers that run as processes, with real files, threads and connections. */
@Timeout(300)
@Tag("process")
class ControllerProcessTest {
  private static final List<String> CONTROLLER_IDS = List.of("c0", "c1", "c2");
  private static final List<String> MEMBER_IDS = List.of("source0", "source1", "sink0", "sink1");
  private static final long START_POLL_INTERVAL_MILLIS = 100;

  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, Process> processes = new HashMap<>();
  private long acknowledgedCount;

  @TempDir Path directory;

  @BeforeEach
  @Timeout(300)
  void startCluster() throws Exception {
    writeConfig();
    ControllerDirectory.formatDirectories(
        CONTROLLER_IDS.stream().map(directory::resolve).toList(), "test");
    for (String nodeId : CONTROLLER_IDS) {
      restartNode(nodeId);
    }
    for (String nodeId : MEMBER_IDS) {
      restartNode(nodeId);
    }
    for (String nodeId : List.of("c0", "c1", "c2", "source0", "source1")) {
      waitForStart(nodeId);
    }
    verifyAndExtendHistory();
  }

  @AfterEach
  void killProcesses() {
    List.copyOf(processes.keySet()).forEach(this::killNode);
  }

  /** Without sources and sinks nothing is proposed, so no write can reveal the loss. */
  @Test
  void anIdleLeaderStopsWhenItsFilesAreRemovedAndIsRefilledAtItsRestart() throws Exception {
    for (String removedPath : List.of("", "raft")) {
      MEMBER_IDS.forEach(this::killNode);
      String leaderId = waitForLeader();
      Process leader = Objects.requireNonNull(processes.get(leaderId));

      Files.move(
          directory.resolve(leaderId).resolve(removedPath),
          directory.resolve("removed" + removedPath));

      assertThat(leader.waitFor(TIMEOUT)).as("%s has stopped", leaderId).isTrue();
      assertThat(leader.exitValue()).isEqualTo(1);
      assertThat(Files.readString(directory.resolve(leaderId + ".log")))
          .contains(directory.resolve(leaderId).toString(), "start this node again");
      restartNode(leaderId);
      for (String nodeId : MEMBER_IDS) {
        restartNode(nodeId);
      }
      verifyQuorumWith(leaderId);
    }
  }

  @Test
  void anIdleControllerRewritesItsDeletedLogFilesWhileItRuns() throws Exception {
    MEMBER_IDS.forEach(this::killNode);
    String nodeId = listFollowerIds(waitForLeader()).getFirst();
    List<Path> logFiles =
        Stream.of("log-0", "log-1").map(directory.resolve(nodeId, "raft")::resolve).toList();

    for (Path file : logFiles) {
      Files.deleteIfExists(file);
    }

    waitUntil("the log is recreated", () -> logFiles.stream().anyMatch(Files::exists));
    for (String memberId : MEMBER_IDS) {
      restartNode(memberId);
    }
    verifyQuorumWith(nodeId);
    assertThat(Objects.requireNonNull(processes.get(nodeId)).isAlive()).isTrue();
  }

  /** The three faults share one cluster, because its start takes most of the time. */
  @Test
  void aFaultyDiskOfTheLeaderStopsNoCommitAndCountsForNone() throws Exception {
    for (String nodeId : CONTROLLER_IDS) {
      restartNode(nodeId, FaultyControllerMain.class);
      waitUntilHealthy(nodeId);
    }
    for (Fault fault : Fault.values()) {
      String leaderId = waitForLeader();
      Path faultDirectory =
          FaultyControllerMain.getFaultDirectory(directory.resolve("cluster.yaml"), leaderId);
      String followerId = listFollowerIds(leaderId).getFirst();

      fault.startIn(faultDirectory);

      verifyAndExtendHistory();
      waitUntil(
          leaderId + " reports " + fault,
          () -> fetchStatusCode(leaderId, "/health") == HttpURLConnection.HTTP_UNAVAILABLE);
      try (Producer producer = openProducer()) {
        killNode(followerId);
        Future<Long> acknowledgement = sendEvent(producer);
        assertThatThrownBy(() -> acknowledgement.get(1500, TimeUnit.MILLISECONDS))
            .as("an acknowledgement with one working disk, under %s", fault)
            .isInstanceOf(TimeoutException.class);
        fault.endIn(faultDirectory);
        assertThat(acknowledgement).as("after %s", fault).succeedsWithin(TIMEOUT);
      }
      restartNode(followerId, FaultyControllerMain.class);
      CONTROLLER_IDS.forEach(this::waitUntilHealthy);
    }
    verifyAndExtendHistory();
  }

  @Test
  void replacesAControllerAtANewAddress() throws Exception {
    killNode("c2");
    Files.move(directory.resolve("c2"), directory.resolve("removed"));
    addresses.put("c2", allocateAddress());
    writeConfig();
    verifyAndExtendHistory();

    restartNode("c2");
    for (String nodeId : List.of("c0", "c1")) {
      restartNode(nodeId);
      waitUntilHealthy(nodeId);
    }
    for (String nodeId : MEMBER_IDS) {
      restartNode(nodeId);
    }

    verifyQuorumWith("c2");
  }

  /** Commits while {@code nodeId} is one of only two controllers. */
  private void verifyQuorumWith(String nodeId) throws Exception {
    CONTROLLER_IDS.forEach(this::waitUntilHealthy);
    String otherId = nodeId.equals("c0") ? "c1" : "c0";
    killNode(otherId);
    verifyAndExtendHistory();
    restartNode(otherId);
    CONTROLLER_IDS.forEach(this::waitUntilHealthy);
  }

  private void verifyAndExtendHistory() throws Exception {
    try (Producer producer = openProducer()) {
      assertThat(producer.getCommittedSequence()).isEqualTo(acknowledgedCount);
      for (int index = 0; index < 10; index++) {
        sendEvent(producer).get();
      }
    }
  }

  private Producer openProducer() throws InterruptedException {
    return Producer.open(
        new ClientConfig(List.of(getAddress("source0-api"), getAddress("source1-api")), List.of()),
        "producer");
  }

  private Future<Long> sendEvent(Producer producer) throws InterruptedException {
    return producer.send(Event.createUnlabelled("stream", acknowledgedCount++, 1));
  }

  private static List<String> listFollowerIds(String leaderId) {
    return CONTROLLER_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  private String waitForLeader() {
    AtomicReference<String> leaderId = new AtomicReference<>();
    waitUntil(
        "a controller leads",
        () -> {
          CONTROLLER_IDS.stream().filter(this::isLeader).forEach(leaderId::set);
          return leaderId.get() != null;
        });
    return Objects.requireNonNull(leaderId.get());
  }

  private boolean isLeader(String nodeId) {
    return fetchPage(nodeId, "/metrics")
        .lines()
        .anyMatch(line -> line.matches("ecstream_controller_leader\\b.* 1(\\.0)?"));
  }

  /** Ends when {@code nodeId} is healthy or any node has exited, however slowly JVMs start. */
  private void waitForStart(String nodeId) throws InterruptedException {
    while (fetchStatusCode(nodeId, "/health") != HttpURLConnection.HTTP_OK) {
      processes.forEach((id, process) -> assertThat(process.isAlive()).as("%s runs", id).isTrue());
      Thread.sleep(START_POLL_INTERVAL_MILLIS);
    }
  }

  private void waitUntilHealthy(String nodeId) {
    waitUntil(nodeId + " is healthy", () -> fetchPage(nodeId, "/health").equals("healthy\n"));
  }

  private String fetchPage(String nodeId, String path) {
    try (InputStream body = openConnection(nodeId, path).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException unavailable) {
      return "";
    }
  }

  /** Returns 0 if {@code nodeId} does not answer. */
  private int fetchStatusCode(String nodeId, String path) {
    try {
      return openConnection(nodeId, path).getResponseCode();
    } catch (IOException unavailable) {
      return 0;
    }
  }

  private HttpURLConnection openConnection(String nodeId, String path) throws IOException {
    URI uri = URI.create("http://" + getAddress(nodeId + "-http") + path);
    return (HttpURLConnection) uri.toURL().openConnection();
  }

  private String getAddress(String name) {
    return addresses.computeIfAbsent(name, _ -> allocateAddress());
  }

  private void writeConfig() throws IOException {
    StringBuilder config =
        new StringBuilder(
            """
            format_version: 1
            cluster_id: test
            code: {data_pieces: 1, parity_pieces: 0}
            job: {features: [{name: distance_km}]}
            nodes:
            """);
    for (String id : CONTROLLER_IDS) {
      config.append(
          formatNode(id, "controller", "http_address: '" + getAddress(id + "-http") + "'"));
    }
    for (String id : MEMBER_IDS) {
      String role = id.substring(0, id.length() - 1);
      String addressFields =
          "api_address: '%s', http_address: '%s'"
              .formatted(getAddress(id + "-api"), getAddress(id + "-http"));
      config.append(formatNode(id, role, addressFields));
    }
    config.append(formatNode("p0", "processor", "group: 0"));
    Files.writeString(directory.resolve("cluster.yaml"), config);
  }

  private String formatNode(String nodeId, String role, String roleField) {
    return "  - {id: %s, role: %s, address: '%s', data_directory: %s, %s}\n"
        .formatted(nodeId, role, getAddress(nodeId), nodeId, roleField);
  }

  private void killNode(String nodeId) {
    Process process = processes.remove(nodeId);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  private void restartNode(String nodeId) throws IOException {
    restartNode(nodeId, NodeMain.class);
  }

  private void restartNode(String nodeId, Class<?> mainClass) throws IOException {
    killNode(nodeId);
    processes.put(
        nodeId,
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.resolve("cluster.yaml").toString(),
                nodeId)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(nodeId + ".log").toFile())
            .start());
  }
}
