package io.ecstream.launcher;

import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.process.ExclusiveFileLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Places every node on free loopback ports that stay free while the node is down.
 *
 * <p>The ports lie outside the host's ephemeral range, so no outgoing connection takes one. Other
 * local clusters are excluded by a registry in the temporary directory: a cluster claims a block of
 * ports with a symbolic link to its configuration file, and the claim ends when that file is
 * deleted. Only when every block is claimed are the oldest claims replaced. The registry is locked
 * until {@link #close}, so write the configuration file before that.
 */
final class LoopbackPlacement implements NodePlacement, AutoCloseable {
  static final String HOST = "127.0.0.1";
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int FIRST_PORT = 16_384;
  private static final int END_PORT = 65_536;
  private static final int BLOCK_PORT_COUNT = 64;

  private final Path registry =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "ecstream-ports-" + System.getProperty("user.name"));
  private final Path configFile;
  private final ExclusiveFileLock lock;
  private final Queue<Integer> candidateBlocks = new ArrayDeque<>();
  private final Queue<Integer> claimedPorts = new ArrayDeque<>();

  LoopbackPlacement(Path configFile) throws IOException {
    this.configFile = configFile;
    lock = ExclusiveFileLock.acquire(registry.resolve("lock"));
    try {
      candidateBlocks.addAll(listBlocksByClaimTime());
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public Location assignLocation(NodeRole role, int index, @Nullable Integer group) {
    return new Location(HOST, null);
  }

  @Override
  public int allocatePort(String host) {
    try {
      while (claimedPorts.isEmpty()) {
        claimNextBlock();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return claimedPorts.remove();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /**
   * Returns the first port of every block, those outside {@code ephemeralRange} if there are any.
   *
   * @param ephemeralRange the first and the last ephemeral port, separated by white space
   */
  static List<Integer> listBlocks(String ephemeralRange) {
    String[] bounds = ephemeralRange.strip().split("\\s+", 2);
    int firstEphemeralPort = Integer.parseInt(bounds[0]);
    int lastEphemeralPort = Integer.parseInt(bounds[1]);
    List<Integer> outsideBlocks = new ArrayList<>();
    List<Integer> insideBlocks = new ArrayList<>();
    for (int firstPort = FIRST_PORT; firstPort < END_PORT; firstPort += BLOCK_PORT_COUNT) {
      boolean isOutside =
          firstPort + BLOCK_PORT_COUNT <= firstEphemeralPort || firstPort > lastEphemeralPort;
      (isOutside ? outsideBlocks : insideBlocks).add(firstPort);
    }
    return outsideBlocks.isEmpty() ? insideBlocks : outsideBlocks;
  }

  /** Returns the first port of every block: unclaimed blocks, then the oldest claims. */
  private List<Integer> listBlocksByClaimTime() throws IOException {
    Map<Integer, Long> claimTimesMs = new HashMap<>();
    List<Integer> blocks = listBlocks(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst());
    blocks.removeAll(listOwnBlocks());
    for (int firstPort : blocks) {
      Path claim = getClaim(firstPort);
      if (Files.exists(claim)) {
        claimTimesMs.put(
            firstPort, Files.getLastModifiedTime(claim, LinkOption.NOFOLLOW_LINKS).toMillis());
      }
    }
    blocks.sort(Comparator.comparingLong(block -> claimTimesMs.getOrDefault(block, 0L)));
    return blocks;
  }

  /** The claims on these may have ended with a reboot, or with a rename of the directory. */
  private Set<Integer> listOwnBlocks() {
    if (!Files.exists(configFile)) {
      return Set.of();
    }
    return ClusterConfigFile.read(configFile).nodes().stream()
        .flatMap(node -> node.getAddresses().stream())
        .map(address -> HostPort.parse(address).port() / BLOCK_PORT_COUNT * BLOCK_PORT_COUNT)
        .collect(Collectors.toSet());
  }

  /** Claims the next candidate block, unless a process listens on one of its ports. */
  private void claimNextBlock() throws IOException {
    Integer firstPort = candidateBlocks.poll();
    if (firstPort == null) {
      throw new IOException(
          "too few free loopback ports from %d to %d; stop other local clusters"
              .formatted(FIRST_PORT, END_PORT - 1));
    }
    List<Integer> ports = new ArrayList<>();
    for (int port = firstPort; port < firstPort + BLOCK_PORT_COUNT; port++) {
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
        ports.add(socket.getLocalPort());
      } catch (BindException inUse) {
        return;
      }
    }
    Files.deleteIfExists(getClaim(firstPort));
    Files.createSymbolicLink(getClaim(firstPort), configFile);
    claimedPorts.addAll(ports);
  }

  private Path getClaim(int firstPort) {
    return registry.resolve(Integer.toString(firstPort));
  }
}
