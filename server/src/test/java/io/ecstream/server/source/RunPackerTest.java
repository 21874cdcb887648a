package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.wire.ProducerRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Micro-batches have at most 100 events. */
class RunPackerTest {
  private static final int FEATURE_COUNT = 40;

  private final List<Runnable> workerTasks = new ArrayList<>();
  private final List<PackedRun> runs = new ArrayList<>();
  private final Map<String, ProduceCall> calls = new HashMap<>();
  private final RunPacker packer =
      new RunPacker(
          (task, completion) -> workerTasks.add(() -> completion.accept(task.get())),
          100,
          runs::add);
  private long nextEventId;

  @Test
  void packsEachMicroBatchAsOneSegment() {
    packer.packRun(
        IntStream.range(0, 12).mapToObj(index -> createSmall("p" + index, 12, 0)).toList());

    assertThat(listSegmentSizes()).containsExactly(96, 48);
    assertRowsMatchRequests();
  }

  @Test
  void keepsTheSmallRequestsTogetherAndEachCallInOrder() {
    List<AdmittedRequest> requests =
        List.of(
            createPacked("bulk", 100),
            createSmall("a", 10, 0),
            createSmall("b", 10, 0),
            createPacked("bulk", 100),
            createSmall("a", 10, 0),
            createSmall("c", 10, 0));

    packer.packRun(requests);

    assertThat(runs.getFirst().requests()).map(requests::indexOf).containsExactly(2, 0, 3, 1, 4, 5);
    assertThat(listSegmentSizes()).containsExactly(10, 100, 100, 30);
    assertThat(runs.getFirst().segments().get(1)).isSameAs(requests.getFirst().prepared().events());
    assertRowsMatchRequests();
  }

  @Test
  void doesNotJoinTheColumnsOfDifferentJobs() {
    packer.packRun(List.of(createSmall("a", 5, 0), createSmall("b", 6, 1), createSmall("c", 7, 1)));

    assertThat(listSegmentSizes()).containsExactly(5, 13);
    assertThat(runs.getFirst().segments()).map(Segment::jobEpoch).containsExactly(0L, 1L);
  }

  @Test
  void runsLeaveInOrderWhenWorkersFinishOutOfOrder() {
    List<List<AdmittedRequest>> expectedRuns = new ArrayList<>();
    for (int requestCount : new int[] {30, 30, 1}) {
      expectedRuns.add(
          IntStream.range(0, requestCount).mapToObj(_ -> createSmall("a", 10, 0)).toList());
      packer.packRun(expectedRuns.getLast());
    }
    assertThat(workerTasks).hasSize(2);

    workerTasks.get(1).run();
    assertThat(runs).isEmpty();
    workerTasks.get(0).run();

    assertThat(runs).map(PackedRun::requests).isEqualTo(expectedRuns);
    assertRowsMatchRequests();
  }

  private List<Integer> listSegmentSizes() {
    return runs.getFirst().segments().stream()
        .map(segment -> segment.events().getEventCount())
        .toList();
  }

  private void assertRowsMatchRequests() {
    for (PackedRun run : runs) {
      assertThat(unpackSegments(run.segments()))
          .isEqualTo(
              unpackSegments(
                  run.requests().stream()
                      .map(request -> request.prepared().events().toSegment())
                      .toList()));
    }
  }

  private static EventColumns unpackSegments(List<Segment> segments) {
    return Columns.concatenateEvents(
        segments.stream()
            .map(segment -> EventPacker.unpackEvents(segment.events(), FEATURE_COUNT, 1 << 20))
            .toList());
  }

  private AdmittedRequest createSmall(String producerId, int eventCount, long jobEpoch) {
    return createRequest(
        producerId, eventCount, new RequestEvents.Unpacked(createEvents(eventCount), jobEpoch));
  }

  private AdmittedRequest createPacked(String producerId, int eventCount) {
    return createRequest(
        producerId, eventCount, new Segment(EventPacker.packEvents(createEvents(eventCount)), 0));
  }

  private AdmittedRequest createRequest(String producerId, int eventCount, RequestEvents events) {
    ProducerRange range =
        ProducerRange.newBuilder().setProducerId(producerId).setEventCount(eventCount).build();
    ProduceCall call =
        calls.computeIfAbsent(producerId, _ -> new ProduceCall(new RecordingStream()));
    return new AdmittedRequest(call, new ValidatedRequest(range, events, null), 0, 0, false);
  }

  /** Returns events with new ids, from which their features follow. */
  private EventColumns createEvents(int eventCount) {
    ByteBuffer ids = ByteBuffer.allocate(eventCount * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    ByteBuffer features =
        ByteBuffer.allocate(eventCount * FEATURE_COUNT * Double.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    while (ids.hasRemaining()) {
      ids.putLong(++nextEventId);
      for (int feature = 0; feature < FEATURE_COUNT; feature++) {
        features.putDouble((double) nextEventId + feature / 100.0);
      }
    }
    return EventColumns.newBuilder()
        .setStreamLengths(ByteString.copyFrom(new byte[eventCount * Character.BYTES]))
        .setEventIds(ByteString.copyFrom(ids.array()))
        .setLabels(ByteString.copyFrom(new byte[eventCount * Double.BYTES]))
        .setFeatures(ByteString.copyFrom(features.array()))
        .build();
  }
}
