package io.ecstream.server.transport;

import io.netty.channel.EventLoopGroup;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a {@link NettyNetwork}.
 *
 * @param setupGroup opens and accepts connections, makes their handshakes, and sends heartbeats
 * @param mainLoop serves the connections of small messages and replies. In a node it is the role
 *     thread, so those messages pass between no threads.
 * @param bulkLoops serve the connections of records and pieces; with none, {@code mainLoop} does
 * @param writer writes for {@code mainLoop} what goes to many connections; null without bulk loops
 */
public record TransportThreads(
    EventLoopGroup setupGroup, IoLoop mainLoop, List<IoLoop> bulkLoops, @Nullable IoLoop writer)
    implements AutoCloseable {

  /** Starts all threads but {@code mainLoop}. */
  public static TransportThreads create(
      int bulkLoopCount, UncaughtExceptionHandler failureHandler) {
    List<IoLoop> bulkLoops =
        IntStream.range(0, bulkLoopCount)
            .mapToObj(index -> startLoop("bulk-" + index, failureHandler))
            .toList();
    IoLoop writer = bulkLoops.isEmpty() ? null : startLoop("writer", failureHandler);
    return new TransportThreads(
        EventLoops.createGroup("connector", 1),
        new IoLoop("role", writer, failureHandler),
        bulkLoops,
        writer);
  }

  private static IoLoop startLoop(String threadName, UncaughtExceptionHandler failureHandler) {
    IoLoop loop = new IoLoop(threadName, /* writer= */ null, failureHandler);
    loop.startWithoutRole();
    return loop;
  }

  /** Closes all connections, and waits for the threads to end. */
  @Override
  public void close() {
    setupGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    mainLoop.close();
    bulkLoops.forEach(IoLoop::close);
    if (writer != null) {
      writer.close();
    }
  }
}
