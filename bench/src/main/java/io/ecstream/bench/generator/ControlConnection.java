package io.ecstream.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.bench.load.LoadGenerator.AcknowledgedRequest;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The TCP connection between a generator and the checker, with one JSON message per line.
 *
 * <p>The checker sends an {@link GeneratorShare}. Once its producers are open, the generator
 * repeats a {@link ClockRequest}, which the checker answers with a {@link ClockReply}, and, from
 * the start of the run on, a {@link Report}.
 */
final class ControlConnection implements Closeable {
  /** The time that either side waits for the other to start. */
  static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);

  /** Also covers a generator's preparation of its workload and producers. */
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  static {
    MAPPER
        .configOverride(AcknowledgedRequest.class)
        .setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY));
  }

  /** The checker answers it at once. */
  record ClockRequest() {}

  /**
   * Readings of the checker's {@link System#nanoTime}.
   *
   * @param originNanos when the run's clock is 0; null until the run starts
   * @param hasEnded whether the run is complete, so that the generator exits
   */
  record ClockReply(long nowNanos, @Nullable Long originNanos, boolean hasEnded) {}

  /**
   * The sends and acknowledgements since the last report, up to {@code timeNanos} of the run.
   *
   * @param cpuNanos the generator's CPU time since its start
   */
  record Report(
      long timeNanos,
      Map<Integer, Long> sentCountByProducer,
      List<AcknowledgedRequest> acknowledgements,
      boolean isSending,
      long clockErrorNanos,
      long cpuNanos) {}

  private final Socket socket;
  private final BufferedReader reader;

  ControlConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  void sendMessage(Object message) throws IOException {
    socket.getOutputStream().write((MAPPER.writeValueAsString(message) + "\n").getBytes(UTF_8));
  }

  <T> T receiveMessage(Class<T> type) throws IOException {
    String line = reader.readLine();
    if (line == null) {
      throw new EOFException("it closed the connection");
    }
    return MAPPER.readValue(line, type);
  }

  String getPeerHost() {
    return socket.getInetAddress().getHostAddress();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
