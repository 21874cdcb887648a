package io.ecstream.cli.replay;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The events of all inputs, numbered as rows in their listed order. They are packed into a
 * temporary file, and the heap holds only the blocks that are partly read.
 */
final class EventSpool implements Closeable {
  /** Consecutive rows of one input that were parsed with the same columns. */
  static final class Segment {
    final String inputName;

    /** The spool's row of the first event of the input. */
    final long inputStartRow;

    final boolean hasIds;
    final boolean skipsCommittedRows;

    private final List<Feature> features;
    private final IdentityHashMap<Job, FeatureMapping> mappingsByJob = new IdentityHashMap<>();

    Segment(
        String inputName,
        long inputStartRow,
        boolean hasIds,
        boolean skipsCommittedRows,
        List<Feature> features) {
      this.inputName = inputName;
      this.inputStartRow = inputStartRow;
      this.hasIds = hasIds;
      this.skipsCommittedRows = skipsCommittedRows;
      this.features = features;
    }
  }

  /** The event at {@code index} of {@code events}, which {@code view} reads. */
  record Event(Segment segment, EventColumns events, EventView view, int index) {
    /** Returns the raw values of the features of {@code job}. */
    ByteBuffer mapFeatures(Job job) {
      int rowBytes = segment.features.size() * Double.BYTES;
      return segment
          .mappingsByJob
          .computeIfAbsent(job, _ -> FeatureMapping.matchFeatures(segment.features, job.features()))
          .mapRows(Columns.viewColumn(events.getFeatures()).slice(index * rowBytes, rowBytes));
    }

    double getSampleWeight() {
      return events.getSampleWeights().isEmpty()
          ? 1
          : Columns.viewColumn(events.getSampleWeights()).getDouble(index * Double.BYTES);
    }
  }

  private record Block(Segment segment, long position, int packedBytes, int textBytes) {}

  private static final class OpenBlock {
    final EventColumns events;
    final EventView view;
    int readCount;

    OpenBlock(EventColumns events) {
      this.events = events;
      view = new EventView(events);
    }
  }

  private static final int HEAP_DIVISOR = 8;

  private final TemporaryFile file = new TemporaryFile();
  private final NavigableMap<Long, Block> blocksByRow = new TreeMap<>();
  private final Cache<Long, OpenBlock> openBlocksByRow =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
          .<Long, OpenBlock>weigher((_, block) -> block.events.getSerializedSize())
          .build();
  private MemorySegment content = MemorySegment.NULL;
  private long byteCount;
  private long rowCount;

  EventSpool() throws IOException {}

  long getRowCount() {
    return rowCount;
  }

  void addEvents(Segment segment, EventColumns events) throws IOException {
    byte[] packed = EventPacker.packEvents(events).toByteArray();
    file.output.write(packed);
    int textBytes = events.getStreamNames().size() + events.getTextIds().size();
    blocksByRow.put(rowCount, new Block(segment, byteCount, packed.length, textBytes));
    byteCount += packed.length;
    rowCount += Columns.countEvents(events);
  }

  /** Call this after the last {@link #addEvents}, and before {@link #readEvent}. */
  void finishWriting() throws IOException {
    content = file.mapContent();
  }

  Segment getSegment(long row) {
    return blocksByRow.floorEntry(row).getValue().segment();
  }

  Event readEvent(long row) throws IOException {
    Map.Entry<Long, Block> entry = blocksByRow.floorEntry(row);
    Block block = entry.getValue();
    OpenBlock open = openBlocksByRow.getIfPresent(entry.getKey());
    if (open == null) {
      byte[] packed =
          content.asSlice(block.position(), block.packedBytes()).toArray(ValueLayout.JAVA_BYTE);
      open =
          new OpenBlock(
              EventPacker.unpackEvents(
                  PackedEvents.parseFrom(packed),
                  block.segment().features.size(),
                  block.textBytes()));
      openBlocksByRow.put(entry.getKey(), open);
    }
    if (++open.readCount == Columns.countEvents(open.events)) {
      openBlocksByRow.invalidate(entry.getKey());
    }
    return new Event(block.segment(), open.events, open.view, (int) (row - entry.getKey()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
