package io.ecstream.server.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Sends heartbeats and closes a connection on which nothing arrives. After a partition TCP would
 * wait out its retransmission backoff, whereas a new connection works at once.
 *
 * <p>It counts timer ticks instead of elapsed time, so a pause of this process is not taken for a
 * failure of the peer. One tick serves all connections. For the thread of {@code executor}.
 */
final class HeartbeatTimer {
  private static final int INTERVAL_MILLIS = 100;
  private static final int MAX_INACTIVE_TICK_COUNT = 5;

  private static final class Activity {
    long readCount;
    int inactiveTickCount;
  }

  private final EventExecutor executor;
  private final Map<Connection, Activity> activities = new LinkedHashMap<>();
  private boolean isStarted;

  HeartbeatTimer(EventExecutor executor) {
    this.executor = executor;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer lasts as long as its executor.
  void addConnection(Connection connection) {
    activities.put(connection, new Activity());
    if (!isStarted) {
      isStarted = true;
      executor.scheduleWithFixedDelay(
          () -> activities.forEach(HeartbeatTimer::handleTick),
          INTERVAL_MILLIS,
          INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  void removeConnection(Connection connection) {
    activities.remove(connection);
  }

  private static void handleTick(Connection connection, Activity activity) {
    connection.getSendQueue().offerHeartbeat();
    long readCount = connection.getReadCount();
    if (readCount != activity.readCount) {
      activity.readCount = readCount;
      activity.inactiveTickCount = 0;
    } else if (++activity.inactiveTickCount > MAX_INACTIVE_TICK_COUNT) {
      activity.inactiveTickCount = 0;
      connection.closeIfInactive(readCount, MAX_INACTIVE_TICK_COUNT * INTERVAL_MILLIS);
    }
  }
}
