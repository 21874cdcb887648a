package io.ecstream.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the connections of one port that anyone can open, so that they cannot take the file
 * descriptors that the node needs for its logs and peers. A new one closes the oldest, so idle ones
 * cannot keep out a probe or a peer. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ConnectionEvictor {
  public static final int MAX_CONNECTION_COUNT = 1024;
  private static final int MIN_CONNECTION_COUNT = 64;
  private static final int DESCRIPTORS_PER_CONNECTION = 16;

  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  /** Read when it is first needed, so that a processor's start loads no management classes. */
  private int maxCount;

  public synchronized void addConnection(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(_ -> removeConnection(channel));
    if (channels.size() > MIN_CONNECTION_COUNT && channels.size() > getMaxCount()) {
      channels.removeFirst().close();
    }
  }

  /** Exempts {@code channel} from the bound. */
  synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
  }

  private int getMaxCount() {
    if (maxCount == 0) {
      long descriptorLimit =
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount();
      maxCount =
          Math.clamp(
              descriptorLimit / DESCRIPTORS_PER_CONNECTION,
              MIN_CONNECTION_COUNT,
              MAX_CONNECTION_COUNT);
    }
    return maxCount;
  }
}
