package io.ecstream.protocol;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.packing.IndexedColumn;
import io.ecstream.packing.IndexedTextDecoder;
import io.ecstream.packing.TextColumn;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** Reverses {@link EventPacker#indexStreams} for the micro-batches of one call, in their order. */
public final class StreamIndexDecoder {
  /**
   * A validated batch whose stream names are not yet copied out of the dictionary.
   *
   * @param unpacker returns the unpacked batch, on any thread
   * @param maxBytes an upper bound of that batch's size
   */
  public record DeferredBatch(Supplier<ResultBatch> unpacker, long maxBytes) {}

  private static final TextColumn NO_STREAMS =
      new TextColumn(ByteBuffer.allocate(0), ByteBuffer.allocate(0));

  private final IndexedTextDecoder decoder = new IndexedTextDecoder();

  /** Unpacks a batch with {@code indexed_streams}, and returns any other unchanged. */
  public ResultBatch decodeBatch(ResultBatch batch) {
    return batch.getIndexedStreams().isEmpty() ? batch : readBatch(batch).unpacker().get();
  }

  /** Does the part of {@link #decodeBatch} that depends on the order, for an indexed batch. */
  public DeferredBatch readBatch(ResultBatch batch) {
    PackedEvents events = batch.getPackedEvents();
    IndexedColumn streams =
        decoder.readColumn(
            ByteStrings.viewArray(batch.getIndexedStreams()), events.getEventCount());
    ResultBatch withoutStreams =
        batch.toBuilder()
            .clearIndexedStreams()
            .setEvents(EventPacker.unpackEvents(events, NO_STREAMS, 0, Integer.MAX_VALUE))
            .build();
    return new DeferredBatch(
        () -> addStreams(withoutStreams, streams.unpackColumn()),
        withoutStreams.getSerializedSize() + streams.getMaxUnpackedBytes());
  }

  private static ResultBatch addStreams(ResultBatch batch, TextColumn streams) {
    return batch.toBuilder()
        .setEvents(
            batch.getEvents().toBuilder()
                .setStreamLengths(UnsafeByteOperations.unsafeWrap(streams.lengths()))
                .setStreamNames(UnsafeByteOperations.unsafeWrap(streams.bytes())))
        .build();
  }
}
