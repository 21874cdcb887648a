package io.ecstream.client.sending;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.TextFormat;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.ProduceResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the traces that the Python client's state machine passes too. */
class ProducerTracesTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int TICK_MILLIS = 10;
  private static final int REQUEST_BYTES = 100;
  private static final int WEIGHT_THRESHOLD = 50;

  @TestFactory
  Stream<DynamicTest> eachTraceHasTheExpectedOutputs() throws IOException {
    return Splitter.on("\n== ")
        .splitToStream(Files.readString(Path.of("../producer-traces.txt")))
        .skip(1)
        .map(
            trace ->
                trace.lines().filter(line -> !line.isEmpty() && !line.startsWith("#")).toList())
        .map(lines -> DynamicTest.dynamicTest(lines.get(0), () -> checkTrace(lines)));
  }

  private static void checkTrace(List<String> trace) throws IOException {
    TraceRunner runner = new TraceRunner(Integer.parseInt(trace.get(1).replace("sources ", "")));
    List<String> lines = trace.subList(2, trace.size());

    for (String line : lines) {
      if (!line.startsWith(" ")) {
        runner.runLine(line);
      }
    }

    assertThat(runner.lines).as(trace.get(0)).isEqualTo(lines);
  }

  /** Writes each input and output to {@link #lines}. */
  private static final class TraceRunner
      implements RequestSender.Transport<TestRequest>, RequestSender.Listener<TestRequest> {
    final List<String> lines = new ArrayList<>();
    private final RequestSender<TestRequest> sender;
    private final Map<Integer, ProduceResponse> heartbeats = new HashMap<>();
    private final Set<Integer> openIndexes = new TreeSet<>();
    private final Set<Integer> blockedIndexes = new HashSet<>();
    private long nowNanos;
    private long nextSequence;
    private boolean isStopped;

    TraceRunner(int sourceCount) {
      List<Integer> indexes = IntStream.range(0, sourceCount).boxed().toList();
      sender = new RequestSender<>(indexes, WEIGHT_THRESHOLD, 0, this, this, 0);
      for (int index : indexes) {
        heartbeats.put(index, ProduceResponse.newBuilder().setIsHealthy(true).build());
      }
    }

    void runLine(String line) throws IOException {
      lines.add(line);
      List<String> words = Splitter.on(' ').limit(3).splitToList(line + " ");
      int number = Integer.parseInt(words.get(1));
      switch (words.get(0)) {
        case "add" ->
            IntStream.range(0, number)
                .forEach(
                    count -> sender.addRequest(new TestRequest(nextSequence++, REQUEST_BYTES)));
        case "wait" -> IntStream.range(0, number / TICK_MILLIS).forEach(count -> runTick());
        case "respond" ->
            sender.handleResponse(
                number, TextFormat.parse(words.get(2), ProduceResponse.class), nowNanos);
        case "heartbeat" ->
            heartbeats.put(number, TextFormat.parse(words.get(2), ProduceResponse.class));
        case "identify" ->
            sender.identifySource(number, TextFormat.parse(words.get(2), NodeAddress.class));
        case "pause" -> heartbeats.remove(number);
        case "block" -> {
          if (!blockedIndexes.add(number)) {
            blockedIndexes.remove(number);
          }
        }
        case "close" -> {
          openIndexes.remove(number);
          sender.handleClose(number, "closed", nowNanos);
        }
        default -> throw new IllegalArgumentException("unknown command in '" + line + "'");
      }
      pollSender();
    }

    @Override
    public void openCall(int sourceIndex) {
      openIndexes.add(sourceIndex);
      writeOutput("open " + sourceIndex);
    }

    @Override
    public void abortCall(int sourceIndex) {
      openIndexes.remove(sourceIndex);
      writeOutput("abort " + sourceIndex);
    }

    @Override
    public boolean trySend(int sourceIndex, TestRequest request) {
      if (!blockedIndexes.contains(sourceIndex)) {
        writeOutput("send " + request.sequence() + " to " + sourceIndex);
      }
      return !blockedIndexes.contains(sourceIndex);
    }

    @Override
    public void onCommitted(List<TestRequest> requests) {
      writeOutput("committed " + requests.get(requests.size() - 1).getEndSequence());
    }

    @Override
    public void onRefused(String message, boolean isFirst) {
      writeOutput(isFirst ? "refused" : "refused again");
    }

    @Override
    public void onFailover(int sourceIndex) {
      writeOutput("leave " + sourceIndex);
    }

    @Override
    public void onStopped(ProduceResponse response) {
      isStopped = true;
      writeOutput("stopped " + response.getStatus());
    }

    private void runTick() {
      nowNanos += TICK_MILLIS * NANOS_PER_MILLI;
      for (int index : openIndexes) {
        ProduceResponse heartbeat = heartbeats.get(index);
        if (heartbeat != null) {
          sender.handleResponse(index, heartbeat, nowNanos);
        }
      }
      pollSender();
    }

    private void pollSender() {
      if (!isStopped) {
        sender.poll(nowNanos);
      }
    }

    private void writeOutput(String output) {
      lines.add("  " + nowNanos / NANOS_PER_MILLI + " ms: " + output);
    }
  }
}
