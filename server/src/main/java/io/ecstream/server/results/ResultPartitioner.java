package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.IntegerColumnCodec;
import io.ecstream.packing.PackedText;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link FilteredResults} of all queries of a scan, by a counting sort of their matches.
 * Each column is one array for all queries, so the micro-batches are read once and in order.
 */
final class ResultPartitioner {
  /** Three 8-byte columns, a stream's length, and three packed integers below 2^32. */
  private static final int FIXED_ROW_BYTES = 3 * Long.BYTES + Character.BYTES + 3 * Integer.BYTES;

  private static final int INITIAL_CAPACITY = 256;
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  /** The matches from {@code firstMatch} up to that of the next element are in {@code batch}. */
  private record MatchedBatch(ScannedBatch batch, int firstMatch) {}

  /** Divides {@code size} elements into a range per query. Each is filled from its start. */
  private static final class Ranges {
    final int[] counts;
    final int[] positions;
    int size;

    Ranges(int queryCount) {
      counts = new int[queryCount];
      positions = new int[queryCount];
    }

    void assignStarts() {
      for (int query = 0; query < counts.length; query++) {
        positions[query] = size;
        size += counts[query];
      }
    }

    /** Returns the filled range of {@code query} in {@code column}. */
    ByteString wrapRange(ByteBuffer column, int query, int elementBytes) {
      int start = positions[query] - counts[query];
      return UnsafeByteOperations.unsafeWrap(
          column.array(),
          column.arrayOffset() + start * elementBytes,
          counts[query] * elementBytes);
    }
  }

  private final class TextOutput {
    final Ranges ranges;
    final ByteBuffer lengths;
    final ByteBuffer bytes;

    TextOutput(Ranges ranges) {
      this.ranges = ranges;
      ranges.assignStarts();
      lengths = LittleEndian.allocateBytes(rows.size * Character.BYTES);
      bytes = LittleEndian.allocateBytes(ranges.size);
    }

    void copyText(@Nullable PackedText text, int row, int query, int outputRow) {
      // copyEntry may overwrite the bytes after the entry, which belong to another query.
      int length = text == null ? 0 : text.copyEntry(text.getEntryIndex(row), textBuffer, 0);
      if (length > 0) {
        lengths.putChar(outputRow * Character.BYTES, (char) length);
        bytes.put(ranges.positions[query], textBuffer, 0, length);
        ranges.positions[query] += length;
      }
    }
  }

  private final class Output {
    final ByteBuffer offsets = allocateWords();
    final ByteBuffer batchNumbers = allocateWords();
    final ByteBuffer modelVersions = allocateWords();
    final ByteBuffer eventIds = allocateWords();
    final ByteBuffer labels = allocateWords();
    final ByteBuffer predictions = allocateWords();
    final ByteBuffer servedPredictions =
        hasServedPredictions ? allocateWords() : ByteBuffer.allocate(0);
    final TextOutput streams = new TextOutput(streamBytes);
    final TextOutput textIds = new TextOutput(textIdBytes);

    void copyRow(ScannedBatch batch, int row, int query) {
      int outputRow = rows.positions[query]++;
      int source = row * Long.BYTES;
      int target = outputRow * Long.BYTES;
      offsets.putLong(target, batch.firstOffset + row);
      batchNumbers.putLong(target, batch.batch);
      modelVersions.putLong(target, batch.modelVersion);
      eventIds.putLong(target, batch.eventIds.getLong(source));
      labels.putLong(target, batch.labels.getLong(source));
      predictions.putLong(target, batch.predictions.getLong(source));
      if (hasServedPredictions) {
        ByteBuffer served = batch.servedPredictions;
        servedPredictions.putLong(
            target, served.hasRemaining() ? served.getLong(source) : NAN_BITS);
      }
      streams.copyText(batch.streams, row, query, outputRow);
      textIds.copyText(batch.textIds, row, query, outputRow);
    }

    FilteredResults buildResults(int query) {
      if (rows.counts[query] == 0) {
        return FilteredResults.getDefaultInstance();
      }
      EventColumns.Builder events =
          EventColumns.newBuilder()
              .setStreamLengths(rows.wrapRange(streams.lengths, query, Character.BYTES))
              .setStreamNames(streamBytes.wrapRange(streams.bytes, query, 1))
              .setEventIds(rows.wrapRange(eventIds, query, Long.BYTES))
              .setLabels(rows.wrapRange(labels, query, Long.BYTES));
      if (textIdBytes.counts[query] > 0) {
        events
            .setTextIdLengths(rows.wrapRange(textIds.lengths, query, Character.BYTES))
            .setTextIds(textIdBytes.wrapRange(textIds.bytes, query, 1));
      }
      if (hasServedPredictions) {
        events.setServedPredictions(rows.wrapRange(servedPredictions, query, Long.BYTES));
      }
      return FilteredResults.newBuilder()
          .setRows(
              ResultBatch.newBuilder()
                  .setEvents(events)
                  .setPredictions(rows.wrapRange(predictions, query, Long.BYTES)))
          .setOffsets(packIntegers(offsets, query))
          .setBatches(packIntegers(batchNumbers, query))
          .setModelVersions(packIntegers(modelVersions, query))
          .build();
    }

    private ByteString packIntegers(ByteBuffer column, int query) {
      ByteBuffer values = rows.wrapRange(column, query, Long.BYTES).asReadOnlyByteBuffer();
      return UnsafeByteOperations.unsafeWrap(IntegerColumnCodec.packColumn(values));
    }

    private ByteBuffer allocateWords() {
      return LittleEndian.allocateBytes(rows.size * Long.BYTES);
    }
  }

  private final Ranges rows;
  private final Ranges streamBytes;
  private final Ranges textIdBytes;
  private final List<MatchedBatch> batches = new ArrayList<>();
  private final byte[] textBuffer;

  /** Each has its query in the high half, and its row in the low half. */
  private long[] matches = new long[INITIAL_CAPACITY];

  private int matchCount;
  private boolean hasServedPredictions;

  /** {@code textBuffer} is scratch space of {@link PackedText#MAX_ENTRY_BYTES}. */
  ResultPartitioner(int queryCount, byte[] textBuffer) {
    rows = new Ranges(queryCount);
    streamBytes = new Ranges(queryCount);
    textIdBytes = new Ranges(queryCount);
    this.textBuffer = textBuffer;
  }

  /** Makes {@code batch} that of the following matches. */
  void startBatch(ScannedBatch batch) {
    batches.add(new MatchedBatch(batch, matchCount));
    hasServedPredictions |= batch.servedPredictions.hasRemaining();
  }

  /** Appends a row of the current {@code batch} to a query, and returns about its size in bytes. */
  int addMatch(ScannedBatch batch, int row, int query) {
    if (matchCount == matches.length) {
      matches = Arrays.copyOf(matches, 2 * matchCount);
    }
    matches[matchCount++] = (long) query << Integer.SIZE | row;
    int streamLength = batch.getStreamLength(row);
    int textIdLength = batch.getTextIdLength(row);
    rows.counts[query]++;
    streamBytes.counts[query] += streamLength;
    textIdBytes.counts[query] += textIdLength;
    return FIXED_ROW_BYTES
        + streamLength
        + (textIdLength > 0 ? Character.BYTES + textIdLength : 0)
        + (hasServedPredictions ? Long.BYTES : 0);
  }

  /** Returns the results of each query. Call it once. */
  List<FilteredResults> buildResults() {
    rows.assignStarts();
    Output output = new Output();
    for (int index = 0; index < batches.size(); index++) {
      MatchedBatch matched = batches.get(index);
      int endMatch = index + 1 < batches.size() ? batches.get(index + 1).firstMatch() : matchCount;
      for (int match = matched.firstMatch(); match < endMatch; match++) {
        output.copyRow(
            matched.batch(), (int) matches[match], (int) (matches[match] >>> Integer.SIZE));
      }
    }
    return IntStream.range(0, rows.counts.length).mapToObj(output::buildResults).toList();
  }
}
