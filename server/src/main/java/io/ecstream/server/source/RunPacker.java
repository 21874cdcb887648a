package io.ecstream.server.source;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Packs the small requests of a run, which arrive unpacked. Those of one micro-batch become one
 * segment, so they cost the holders, processors and sinks what one full request does
 * (journal/small-requests.md). Runs leave in the order of their arrival.
 */
final class RunPacker {
  /** Packing this much takes about as long as the hand-over to a worker and back. */
  static final int MAX_INLINE_BYTES = 64 << 10;

  /**
   * Runs a task on a worker and its completion on the role thread, as {@link Environment#compute}.
   */
  interface Workers {
    void compute(Supplier<List<Segment>> task, Consumer<List<Segment>> completion);
  }

  private final Workers workers;
  private final int maxBatchEvents;
  private final Consumer<PackedRun> consumer;
  private final Queue<CompletableFuture<PackedRun>> runs = new ArrayDeque<>();

  RunPacker(Workers workers, int maxBatchEvents, Consumer<PackedRun> consumer) {
    this.workers = workers;
    this.maxBatchEvents = maxBatchEvents;
    this.consumer = consumer;
  }

  void packRun(List<AdmittedRequest> requests) {
    long unpackedBytes = 0;
    for (AdmittedRequest request : requests) {
      if (request.prepared().events() instanceof RequestEvents.Unpacked events) {
        unpackedBytes += events.getByteCount();
      }
    }
    List<AdmittedRequest> ordered = unpackedBytes == 0 ? requests : groupByCall(requests);
    CompletableFuture<PackedRun> run = new CompletableFuture<>();
    runs.add(run);
    Consumer<List<Segment>> completion =
        segments -> {
          run.complete(new PackedRun(ordered, segments));
          while (!runs.isEmpty() && runs.element().isDone()) {
            consumer.accept(runs.remove().resultNow());
          }
        };
    if (unpackedBytes <= MAX_INLINE_BYTES) {
      completion.accept(createSegments(ordered));
    } else {
      workers.compute(() -> createSegments(ordered), completion);
    }
  }

  /**
   * Moves each call's requests to the position of its last one. Otherwise each full request would
   * cut the small ones around it into separate micro-batches. A call's only request is not delayed.
   */
  private static List<AdmittedRequest> groupByCall(List<AdmittedRequest> requests) {
    Map<ProduceCall, List<AdmittedRequest>> groups =
        new LinkedHashMap<>(2 * requests.size(), 0.75f, /* accessOrder= */ true);
    for (AdmittedRequest request : requests) {
      groups.computeIfAbsent(request.call(), _ -> new ArrayList<>(1)).add(request);
    }
    List<AdmittedRequest> ordered = new ArrayList<>(requests.size());
    groups.values().forEach(ordered::addAll);
    return ordered;
  }

  /**
   * Ends a segment wherever the commit ends a micro-batch, provided that it accepts every range.
   */
  private List<Segment> createSegments(List<AdmittedRequest> requests) {
    List<Segment> segments = new ArrayList<>();
    for (List<AdmittedRequest> batch :
        RunBoundaries.splitRequests(
            requests, request -> request.getRange().getEventCount(), maxBatchEvents)) {
      addSegments(batch, segments);
    }
    return segments;
  }

  private static void addSegments(List<AdmittedRequest> batch, List<Segment> segments) {
    List<RequestEvents.Unpacked> parts = new ArrayList<>();
    for (AdmittedRequest request : batch) {
      switch (request.prepared().events()) {
        case Segment segment -> {
          moveParts(parts, segments);
          segments.add(segment);
        }
        case RequestEvents.Unpacked events -> {
          if (!parts.isEmpty() && parts.getFirst().jobEpoch() != events.jobEpoch()) {
            moveParts(parts, segments);
          }
          parts.add(events);
        }
      }
    }
    moveParts(parts, segments);
  }

  /** Appends {@code parts}, if there are any, to {@code segments} as one segment. */
  private static void moveParts(List<RequestEvents.Unpacked> parts, List<Segment> segments) {
    if (!parts.isEmpty()) {
      EventColumns events =
          Columns.concatenateEvents(parts.stream().map(RequestEvents.Unpacked::events).toList());
      segments.add(new RequestEvents.Unpacked(events, parts.getFirst().jobEpoch()).toSegment());
      parts.clear();
    }
  }
}
