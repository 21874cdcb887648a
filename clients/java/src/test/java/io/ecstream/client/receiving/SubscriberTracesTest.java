package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the traces that the Python client's state machine passes too. */
class SubscriberTracesTest {
  private static final int TICK_MILLIS = 5;

  @TestFactory
  Stream<DynamicTest> eachTraceHasTheExpectedOutputs() throws IOException {
    String text = Files.readString(Path.of("../subscriber-traces.txt"));
    return Splitter.on("\n== ")
        .splitToStream(text.replaceAll("\n(#.*)?(?=\n)", ""))
        .skip(1)
        .map(trace -> trace.lines().toList())
        .map(
            lines ->
                DynamicTest.dynamicTest(
                    lines.get(0), () -> checkTrace(lines.subList(1, lines.size()))));
  }

  private static void checkTrace(List<String> lines) {
    TraceRunner runner = new TraceRunner();

    lines.stream().filter(line -> !line.startsWith(" ")).forEach(runner::runLine);

    assertThat(runner.lines).isEqualTo(lines);
  }

  /** Each column of a row is derived from its offset. */
  private static ResultBatch.Builder createRows(List<Long> offsets) {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (long offset : offsets) {
      builder.addEvent(Event.createUnlabelled("s" + offset, offset, (double) offset));
    }
    EventColumns events = builder.takeColumns();
    return ResultBatch.newBuilder()
        .setEvents(events.toBuilder().clearFeatures())
        .setPredictions(events.getFeatures());
  }

  private static SubscribeResponse createResponse(String command, List<Long> numbers) {
    long startOffset = numbers.get(0);
    long endOffset = numbers.size() == 1 ? startOffset : numbers.get(1);
    SubscribeResponse.Builder response =
        SubscribeResponse.newBuilder()
            .setIsHealthy(!command.equals("unhealthy"))
            .setIsNotice(command.equals("notice"))
            .setNextOffset(endOffset);
    if (command.equals("matches")) {
      response.getFilteredBuilder().setStartOffset(startOffset);
      List<Long> offsets = numbers.subList(2, numbers.size());
      if (!offsets.isEmpty()) {
        ResultBatch.Builder rows = createRows(offsets);
        ByteString zeros = ByteString.copyFrom(new byte[Long.BYTES * offsets.size()]);
        response
            .getFilteredBuilder()
            .setRows(rows)
            .setOffsets(rows.getEvents().getEventIds())
            .setBatches(zeros)
            .setModelVersions(zeros);
      }
    } else if (startOffset < endOffset) {
      response.setNextOffset(numbers.get(numbers.size() - 1));
      response.addBatches(
          createRows(LongStream.range(startOffset, endOffset).boxed().toList())
              .setFirstOffset(startOffset));
    }
    return response.build();
  }

  private static SinkPair parsePair(String text) {
    List<String> fields = Splitter.on(':').splitToList(text);
    SinkPair.Builder pair =
        SinkPair.newBuilder()
            .setNumber(Integer.parseInt(fields.get(0)))
            .addAllAddresses(Splitter.on(',').split(fields.get(1)));
    if (fields.size() > 2) {
      pair.setEndOffset(Long.parseLong(fields.get(2)));
    }
    return pair.build();
  }

  private static String formatEndpoint(Endpoint endpoint) {
    return endpoint.address() + (endpoint.stripeIndex() == 0 ? "" : "." + endpoint.stripeIndex());
  }

  /** Writes each input and output to {@link #lines}. */
  private static final class TraceRunner
      implements ResultReceiver.Transport, ResultReceiver.Listener {
    final List<String> lines = new ArrayList<>();
    private final ResultReceiver receiver =
        new ResultReceiver(
            List.of("0", "1"),
            SubscribeRequest.getDefaultInstance(),
            new StripePolicy(500, 8),
            this,
            this);
    private final SubscribeResponse.Builder nextFields = SubscribeResponse.newBuilder();
    private long nowMillis;
    private boolean isFull;
    private boolean isStopped;

    void runLine(String line) {
      lines.add(line);
      List<String> words = Splitter.on(' ').splitToList(line);
      List<String> endpointParts = Splitter.on('.').splitToList(words.get(1) + ".0");
      Endpoint endpoint =
          new Endpoint(endpointParts.get(0), Integer.parseInt(endpointParts.get(1)));
      int number = Integer.parseInt(endpointParts.get(0));
      switch (words.get(0)) {
        case "wait" -> {
          for (int count = 0; count < number / TICK_MILLIS; count++) {
            nowMillis += TICK_MILLIS;
            pollReceiver();
          }
        }
        case "full" -> isFull = number == 1;
        case "close" -> {
          Status.Code code = Status.Code.valueOf(words.get(2));
          receiver.handleClose(
              endpoint,
              code.toStatus(),
              code == Status.Code.UNAVAILABLE || code == Status.Code.RESOURCE_EXHAUSTED);
        }
        case "pairs" -> {
          nextFields.setSinkPairsVersion(number).setSinkPair(Integer.parseInt(words.get(2)));
          words.stream().skip(3).forEach(pair -> nextFields.addSinkPairs(parsePair(pair)));
        }
        case "reachable" -> receiver.addSinks(words.subList(1, words.size()), nowMillis);
        case "token" -> nextFields.setResultToken(number);
        case "start" -> nextFields.setStartOffset(number);
        default -> {
          List<Long> numbers = words.stream().skip(2).map(Long::valueOf).toList();
          nextFields.mergeFrom(createResponse(words.get(0), numbers));
          receiver.handleResponse(endpoint, nextFields.build(), nowMillis);
          nextFields.clear();
        }
      }
      pollReceiver();
    }

    @Override
    public void setSinks(List<String> addresses) {
      writeOutput("use sinks " + String.join(" ", addresses));
    }

    @Override
    public void openCall(Endpoint endpoint, SubscribeRequest request) {
      writeOutput(
          "open %s at %s for %s%s"
              .formatted(
                  formatEndpoint(endpoint),
                  request.hasFirstOffset() ? request.getFirstOffset() : "the position",
                  request.getNoticesOnly() ? "notices" : "results",
                  request.hasHistoryToken()
                      ? " with token %d at %d"
                          .formatted(
                              request.getHistoryToken().getResultToken(),
                              request.getHistoryToken().getEndOffset())
                      : ""));
    }

    @Override
    public void cancelCall(Endpoint endpoint) {
      writeOutput("cancel " + formatEndpoint(endpoint));
    }

    @Override
    public void requestResponse(Endpoint endpoint) {}

    @Override
    public void replaceConnection(Endpoint endpoint) {
      writeOutput("reconnect " + formatEndpoint(endpoint));
    }

    @Override
    public boolean isFull() {
      return isFull;
    }

    @Override
    public void onAccepted(SubscribeRequest request, boolean isFiltered) {}

    @Override
    public void onResults(List<ResultRun> runs, long nextOffset) {
      List<Long> offsets = new ArrayList<>();
      for (ResultRun run : runs) {
        for (Result result : new ResultColumns(run.toMessage())) {
          long offset = result.offset();
          assertThat(result)
              .isEqualTo(
                  new Result(offset, 0, 0, "s" + offset, offset, Double.NaN, (double) offset));
          offsets.add(offset);
        }
      }
      writeOutput("deliver " + offsets + " up to " + nextOffset);
    }

    @Override
    public void onProblem(String address, Status status, boolean isFailover) {
      if (isFailover) {
        writeOutput("leave " + address + ": " + status.getCode());
      }
    }

    @Override
    public void onStopped(String address, Status status) {
      isStopped = true;
      writeOutput("stopped by " + address + ": " + status.getCode());
    }

    private void pollReceiver() {
      if (!isStopped) {
        receiver.poll(nowMillis);
      }
    }

    private void writeOutput(String output) {
      lines.add("  " + nowMillis + " ms: " + output);
    }
  }
}
