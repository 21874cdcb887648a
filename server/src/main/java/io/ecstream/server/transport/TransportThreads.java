package io.ecstream.server.transport;

import io.netty.channel.EventLoopGroup;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The threads of a {@link NettyNetwork}.
 *
 * @param setupGroup opens and accepts connections, makes their handshakes, and sends heartbeats
 * @param mainLoop serves the connections of small messages and replies. In a node it is the role
 *     thread, so those messages pass between no threads.
 * @param bulkLoops serve the connections of records and pieces; with none, {@code mainLoop} does
 */
public record TransportThreads(EventLoopGroup setupGroup, IoLoop mainLoop, List<IoLoop> bulkLoops)
    implements AutoCloseable {

  /** Starts all threads but {@code mainLoop}. */
  public static TransportThreads create(
      int bulkLoopCount, UncaughtExceptionHandler failureHandler) {
    List<IoLoop> bulkLoops =
        IntStream.range(0, bulkLoopCount)
            .mapToObj(index -> new IoLoop("bulk-" + index, failureHandler))
            .toList();
    bulkLoops.forEach(IoLoop::startWithoutRole);
    return new TransportThreads(
        EventLoops.createGroup("connector", 1), new IoLoop("role", failureHandler), bulkLoops);
  }

  /** Closes all connections, and waits for the threads to end. */
  @Override
  public void close() {
    setupGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    mainLoop.close();
    bulkLoops.forEach(IoLoop::close);
  }
}
