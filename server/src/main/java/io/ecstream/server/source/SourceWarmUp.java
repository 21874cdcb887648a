package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.VectorWarmUp;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.payload.MicroBatch;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Pieces;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads and compiles the per-event steps of a source, from a request to its pieces. Producers avoid
 * a source that has just started, so its first request can be that of a failover, which would
 * otherwise wait for class loading and interpreted code (journal/cluster-version.md).
 */
public final class SourceWarmUp {
  private static final int ROUND_COUNT = 30;
  private static final int FEATURE_COUNT = 40;

  /** A request of the first size arrives unpacked, and one of the second size packed. */
  private static final List<Integer> ROW_COUNTS = List.of(8, 200);

  private SourceWarmUp() {}

  public static void warmUpRequestPath(ErasureCode code) {
    VectorWarmUp.awaitCompilation();
    Job job =
        Job.withDefaults(
            IntStream.range(0, FEATURE_COUNT)
                .mapToObj(index -> new Feature("x" + index, 0, 1))
                .toList());
    MetadataState state = new MetadataState();
    JobCatalog jobs = new JobCatalog(job, () -> state);
    RequestPreparer preparer = new RequestPreparer(jobs);
    List<ByteString> requests =
        ROW_COUNTS.stream().map(rowCount -> encodeRequest(job, rowCount)).toList();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (ByteString request : requests) {
        ValidatedRequest prepared =
            preparer.prepareRequest(Protobufs.parseMessage(ProduceRequest.parser(), request));
        ByteString payload = PayloadFormat.writePayload(List.of(prepared.events().toSegment()));
        for (MicroBatch batch :
            PayloadFormat.readMicroBatches(
                List.of(OrderedBatch.getDefaultInstance()),
                payload,
                epoch -> jobs.getMapping(epoch, 0))) {
          encodeRows(batch.rows(), jobs.getLearner(0), code);
        }
      }
    }
  }

  private static void encodeRows(Rows rows, Learner learner, ErasureCode code) {
    List<Pieces.Builder> pieces =
        Stream.generate(Pieces::newBuilder).limit(code.getDataPieceCount()).toList();
    rows.addDataPieces(code.computeFirstRows(rows.features().getRowCount()), pieces);
    var _ = pieces.stream().map(piece -> piece.build().toByteString()).toList();
    var _ = rows.packLabelledRows().toByteString();
    var _ = rows.selectLabelledRows().standardizeRows(learner);
  }

  /** The rows have decimal and full-precision columns, and every second one has a label. */
  private static ByteString encodeRequest(Job job, int rowCount) {
    ByteBuffer streamLengths = LittleEndian.allocateBytes(rowCount * Character.BYTES);
    ByteBuffer eventIds = LittleEndian.allocateBytes(rowCount * Long.BYTES);
    double[] labels = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      streamLengths.putChar((char) 1);
      eventIds.putLong(row);
      labels[row] = row % 2 == 0 ? 1 : Double.NaN;
    }
    double[] features =
        IntStream.range(0, rowCount * FEATURE_COUNT)
            .mapToDouble(index -> index / (index % 2 == 0 ? 1000.0 : 997.0))
            .toArray();
    EventColumns events =
        EventColumns.newBuilder()
            .setStreamLengths(ByteString.copyFrom(streamLengths.flip()))
            .setStreamNames(ByteString.copyFromUtf8("ab".repeat(rowCount / 2)))
            .setEventIds(ByteString.copyFrom(eventIds.flip()))
            .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(labels)))
            .setFeatures(ByteString.copyFrom(LittleEndian.encodeDoubles(features)))
            .build();
    return EventPacker.encodeRequest(events, job.getBatchEventLimit()).toBuilder()
        .setProducerId("warm-up")
        .setEpoch(1)
        .setOwnerToken(1)
        .build()
        .toByteString();
  }
}
