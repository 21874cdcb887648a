package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The addresses that commands and applications dial for a sink's host name. */
@Tag("process")
final class ChangedAddressTest {
  private static final int START_TIMEOUT_MILLIS = 60_000;

  /** By default, the JDK caches the old address for 30 s. */
  private static final int RECONNECT_TIMEOUT_MILLIS = 15_000;

  @TempDir private Path directory;
  private ServerSocket oldListener;
  private ServerSocket newListener;

  /** An application that calls the sink at its first argument. */
  public static final class Application {
    private Application() {}

    public static void main(String[] arguments) throws InterruptedException {
      ClientConfig config = new ClientConfig(List.of(), List.of(arguments[0]));
      try (AdminClient admin = new AdminClient(config.withTimeout(Duration.ofMinutes(1)))) {
        admin.listSubscriptions();
      }
    }
  }

  @BeforeEach
  void openListeners() throws IOException {
    oldListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
    newListener = new ServerSocket();
    newListener.bind(new InetSocketAddress("127.0.0.3", oldListener.getLocalPort()));
    oldListener.setSoTimeout(START_TIMEOUT_MILLIS);
    newListener.setSoTimeout(RECONNECT_TIMEOUT_MILLIS);
  }

  @AfterEach
  void closeListeners() throws IOException {
    oldListener.close();
    newListener.close();
  }

  @Test
  void aCommandDialsTheNewAddress() throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), formatClusterFile());

    assertDialsNewAddress(List.of(), Main.class, List.of("subscription", "list", "--config", file));
  }

  @Test
  void anApplicationDialsTheNewAddressOnceTheCacheOfItsJvmHasExpired() throws IOException {
    assertDialsNewAddress(
        List.of("-Dsun.net.inetaddr.ttl=1"), Application.class, List.of(getAddress()));
  }

  @Test
  void aCommandDialsEveryAddressAlsoWhileLookupsFail() throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), formatClusterFile());
    Files.writeString(getHostsFile(), "127.0.0.4 moved.test\n127.0.0.2 moved.test\n");

    try (var _ =
        startProcess(List.of(), Main.class, List.of("subscription", "list", "--config", file))) {
      int failedLookupRoundCount = 0;
      while (failedLookupRoundCount < 10) {
        oldListener.accept().close();
        Files.writeString(getHostsFile(), "");
        failedLookupRoundCount += readLog().contains("DNS lookup failed") ? 1 : 0;
      }
    }

    assertThat(readLog()).containsOnlyOnce("DNS lookup failed");
  }

  private String formatClusterFile() {
    return """
      format_version: 1
      cluster_id: test
      code: {data_pieces: 1, parity_pieces: 0}
      allow_plaintext: true
      job: {features: [{name: x}]}
      nodes:
        - {id: c0, role: controller, address: 'absent.test:1', data_directory: c0}
        - {id: c1, role: controller, address: 'absent.test:2', data_directory: c1}
        - {id: c2, role: controller, address: 'absent.test:3', data_directory: c2}
        - {id: s0, role: source, address: 'absent.test:4', api_address: 'absent.test:5', data_directory: s0}
        - {id: s1, role: source, address: 'absent.test:6', api_address: 'absent.test:7', data_directory: s1}
        - {id: k0, role: sink, address: 'moved.test:8', api_address: '%s', data_directory: k0}
        - {id: k1, role: sink, address: 'absent.test:9', api_address: 'absent.test:10', data_directory: k1}
        - {id: p0, role: processor, group: 0, address: 'absent.test:11', data_directory: p0}
      """
        .formatted(getAddress());
  }

  private String getAddress() {
    return "moved.test:" + newListener.getLocalPort();
  }

  private Path getHostsFile() {
    return directory.resolve("hosts");
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  private JavaProcess startProcess(List<String> javaOptions, Class<?> mainClass, List<?> arguments)
      throws IOException {
    List<String> options = new ArrayList<>(javaOptions);
    options.addAll(
        List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-Djdk.net.hosts.file=" + getHostsFile()));
    return new JavaProcess(
        JavaProcess.createProcessBuilder(options, mainClass.getName(), arguments)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start());
  }

  private void assertDialsNewAddress(
      List<String> javaOptions, Class<?> mainClass, List<?> arguments) throws IOException {
    Files.writeString(getHostsFile(), "127.0.0.2 moved.test\n");
    try (var _ = startProcess(javaOptions, mainClass, arguments)) {
      oldListener.accept().close();
      oldListener.close();

      Files.writeString(getHostsFile(), "127.0.0.3 moved.test\n");

      assertThatCode(() -> newListener.accept().close()).doesNotThrowAnyException();
    }
  }
}
