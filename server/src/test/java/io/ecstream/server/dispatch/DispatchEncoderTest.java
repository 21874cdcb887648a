package io.ecstream.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Encodes a full run of random bit patterns, whose parity is larger than its rows. */
class DispatchEncoderTest {
  private static final int FEATURE_COUNT = 40;
  private static final int EVENT_COUNT = 500;
  private static final List<Long> BATCHES = LongStream.range(0, 64).boxed().toList();
  private static final String PARITY_PROCESSOR_ID = "processor-8";

  private final RecordingNetwork network = new RecordingNetwork();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void splitsLargeParityIntoBoundedMessages() {
    assertThat(encodeParity()).map(NodeMessage::getSerializedSize).allMatch(size -> size < 3 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Integer.MAX_VALUE})
  void processorAnswersEveryPieceWheneverTheModelArrives(int modelIndex) {
    List<NodeMessage> messages = new ArrayList<>(encodeParity());
    ModelVersion.Builder version =
        ModelVersion.newBuilder()
            .addAllBatches(BATCHES)
            .setCoefficients(drawValues(FEATURE_COUNT + 1));
    messages.add(
        Math.min(modelIndex, messages.size()),
        NodeMessage.newBuilder()
            .setModelVersions(ModelVersions.newBuilder().addVersions(version))
            .build());
    ProcessorRole processor = createProcessor();

    messages.forEach(message -> processor.handleMessage("sink-0", message));

    assertThat(network.takeMessages("sink-0"))
        .flatMap(message -> message.getPieceReplies().getRepliesList())
        .map(PieceReply::getBatch)
        .isEqualTo(BATCHES);
  }

  @Test
  void processorRepliesOnceWithTheNumbersAndHistoryOfTheVersions() {
    HistoryPosition position = HistoryPosition.newBuilder().setSegmentToken(7).build();
    ModelVersion.Builder version =
        ModelVersion.newBuilder()
            .addAllBatches(List.of(1000L, 1001L))
            .setCoefficients(drawValues(FEATURE_COUNT + 1));
    NodeMessage versions =
        NodeMessage.newBuilder()
            .setModelVersions(
                ModelVersions.newBuilder().addVersions(version).addAllEarlyIndexes(List.of(0, 2)))
            .setHistoryPosition(position)
            .build();
    ProcessorRole processor = createProcessor();
    encodeParity().forEach(message -> processor.handleMessage("source-0", message));

    processor.handleMessage("sink-0", versions);
    processor.handleMessage("sink-1", versions);

    List<NodeMessage> replies = network.takeMessages("sink-0");
    assertThat(replies).map(NodeMessage::getHistoryPosition).containsExactly(position);
    assertThat(replies.getFirst().getPieceReplies().getRepliesList())
        .map(PieceReply::getBatch)
        .containsExactly(1000L, 1001L);
  }

  private ProcessorRole createProcessor() {
    return new ProcessorRole(
        new SimulatedProcess(
            PARITY_PROCESSOR_ID, new Scheduler(), random, network, new SimulatedDisk(random, 0)));
  }

  /** A send queue counts only the serialized bytes of a message. */
  @Test
  void aManifestDoesNotRetainThePayload() {
    byte[] payloadBytes = createPayload().toByteArray();
    JobCatalog jobs = createJobs();
    Dispatch dispatch = createDispatch(jobs);
    ByteString payload = UnsafeByteOperations.unsafeWrap(payloadBytes);
    new ManifestSender(network)
        .sendManifests(
            dispatch,
            new DispatchEncoder(network, jobs, 8)
                .loadBatches(dispatch, Map.of(RecordId.getDefaultInstance(), payload)));
    NodeMessage message = network.takeMessages("sink-0").getFirst();
    ByteString expected = message.toByteString();

    Arrays.fill(payloadBytes, (byte) 1);

    assertThat(message.toByteString()).isEqualTo(expected);
  }

  private List<NodeMessage> encodeParity() {
    JobCatalog jobs = createJobs();
    Dispatch dispatch = createDispatch(jobs);
    DispatchEncoder encoder = new DispatchEncoder(network, jobs, 8);
    encoder.sendPieces(
        dispatch,
        encoder.loadBatches(dispatch, Map.of(RecordId.getDefaultInstance(), createPayload())),
        List.of());
    return network.takeMessages(PARITY_PROCESSOR_ID);
  }

  private static JobCatalog createJobs() {
    Job job =
        Job.withDefaults(
            IntStream.range(0, FEATURE_COUNT)
                .mapToObj(index -> new Feature("x" + index, 0, 1))
                .toList());
    return new JobCatalog(job, MetadataState::new);
  }

  private ByteString createPayload() {
    EventColumns events =
        EventColumns.newBuilder()
            .setStreamLengths(ByteString.copyFrom(new byte[EVENT_COUNT * Short.BYTES]))
            .setEventIds(ByteString.copyFrom(new byte[EVENT_COUNT * Long.BYTES]))
            .setLabels(ByteString.copyFrom(new byte[EVENT_COUNT * Double.BYTES]))
            .setFeatures(drawValues(EVENT_COUNT * FEATURE_COUNT))
            .build();
    return PayloadFormat.writePayload(
        List.of(new PayloadFormat.Segment(EventPacker.packEvents(events), 0)));
  }

  private static Dispatch createDispatch(JobCatalog jobs) {
    return new Dispatch(
        0,
        BATCHES.stream()
            .map(
                batch ->
                    OrderedBatch.newBuilder().setBatch(batch).setEventCount(EVENT_COUNT).build())
            .toList(),
        jobs.getLearner(0),
        Trainer.TRAINER_PROCESSORS,
        IntStream.range(0, 9).mapToObj(index -> "processor-" + index).toList(),
        new DispatchSinks(List.of("sink-0"), List.of("sink-0"), List.of(), List.of()),
        /* isEarly= */ false);
  }

  private ByteString drawValues(int count) {
    return ByteString.copyFrom(
        LittleEndian.encodeDoubles(
            random
                .longs()
                .mapToDouble(Double::longBitsToDouble)
                .filter(Double::isFinite)
                .limit(count)
                .toArray()));
  }
}
