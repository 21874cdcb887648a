package io.ecstream.bench.subscribers;

import io.ecstream.protocol.EventView;
import io.ecstream.protocol.StreamShards;
import io.ecstream.verify.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each stream of a workload to one subscriber. Filters get equally many streams, in
 * descending order of their rates, so Zipf-skewed streams give Zipf-skewed subscribers.
 */
final class StreamAssignment {
  private final Workload workload;
  private final List<List<String>> streamsBySubscriber;

  /** By the index of a row in the workload's pool. */
  private final int[] subscribersByRow;

  private final int[] streamHashesByRow;

  StreamAssignment(Workload workload, SubscriberSpec spec) {
    this.workload = workload;
    EventView pool = new EventView(workload.viewRows(0, workload.getRowCount()).build());
    List<String> streamsByRow =
        IntStream.range(0, workload.getRowCount()).mapToObj(pool::getStream).toList();
    List<String> streams = sortByFrequency(streamsByRow);
    if (streams.size() < spec.count()) {
      throw new IllegalArgumentException(
          "the data has %d streams for %d subscribers; use fewer, or --zipf-streams"
              .formatted(streams.size(), spec.count()));
    }
    streamsBySubscriber =
        Stream.<List<String>>generate(ArrayList::new).limit(spec.count()).toList();
    Map<String, Integer> subscribersByStream = new HashMap<>();
    for (int rank = 0; rank < streams.size(); rank++) {
      byte[] bytes = streams.get(rank).getBytes(StandardCharsets.UTF_8);
      int subscriber =
          spec.usesShards()
              ? StreamShards.computeShard(bytes, bytes.length, spec.count())
              : (int) ((long) rank * spec.count() / streams.size());
      subscribersByStream.put(streams.get(rank), subscriber);
      streamsBySubscriber.get(subscriber).add(streams.get(rank));
    }
    subscribersByRow =
        streamsByRow.stream()
            .mapToInt(stream -> Objects.requireNonNull(subscribersByStream.get(stream)))
            .toArray();
    streamHashesByRow = streamsByRow.stream().mapToInt(String::hashCode).toArray();
  }

  List<String> listStreams(int subscriber) {
    return streamsBySubscriber.get(subscriber);
  }

  int getRowIndex(long eventId) {
    return workload.getRowIndex(eventId);
  }

  int getSubscriber(int rowIndex) {
    return subscribersByRow[rowIndex];
  }

  /** Returns the {@link String#hashCode} of a row's stream. */
  int getStreamHash(int rowIndex) {
    return streamHashesByRow[rowIndex];
  }

  private static List<String> sortByFrequency(List<String> streamsByRow) {
    Map<String, Long> rowCounts =
        streamsByRow.stream().collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    return rowCounts.entrySet().stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue(Comparator.reverseOrder())
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
