package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.CsvProducers;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Maps each producer id to the {@link RecordedRange} of its input. The entries are in a list of
 * pages, which are the cursors of producer ids without events; docs/formats.md has their format.
 */
final class RangeIndex {
  private static final ByteString FORMAT_VERSION = ByteString.copyFrom(new byte[] {14});
  private static final ByteString FORMAT_VERSION_13 = ByteString.copyFrom(new byte[] {13});
  private static final String PAGE_ID_PREFIX = CsvProducers.ID_PREFIX + "ranges-";

  private final InputIndex index;
  private final Map<String, RecordedRange> rangesByProducer = new LinkedHashMap<>();
  private final Map<String, Integer> pageIndexesByProducer = new HashMap<>();
  private int lastPageIndex;

  /** Fetches every page. */
  RangeIndex(InputIndex index) throws InterruptedException {
    this.index = index;
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = index.fetchUnlessDeleted(PAGE_ID_PREFIX + pageIndex);
      if (page == null) {
        lastPageIndex = pageIndex + 1;
        continue;
      }
      if (page.cursor().isEmpty()) {
        break;
      }
      lastPageIndex = pageIndex;
      for (Map.Entry<String, RecordedRange> entry : parsePage(page).entrySet()) {
        rangesByProducer.put(entry.getKey(), entry.getValue());
        pageIndexesByProducer.put(entry.getKey(), pageIndex);
      }
    }
  }

  Map<String, RecordedRange> getRangesByProducer() {
    return rangesByProducer;
  }

  /** Adds or replaces the entry of {@code producerId}. */
  void commitRange(String producerId, RecordedRange range) throws InterruptedException {
    for (int pageIndex = pageIndexesByProducer.getOrDefault(producerId, lastPageIndex);
        !range.equals(rangesByProducer.get(producerId));
        pageIndex++) {
      String pageId = PAGE_ID_PREFIX + pageIndex;
      if (index.fetchUnlessDeleted(pageId) == null) {
        continue;
      }
      ByteString updated =
          index.updateCursor(
              pageId, cursor -> putEntry(new CommittedState(pageId, 0, cursor), producerId, range));
      if (range.equals(parsePage(new CommittedState(pageId, 0, updated)).get(producerId))) {
        rangesByProducer.put(producerId, range);
        pageIndexesByProducer.put(producerId, pageIndex);
      }
    }
  }

  /**
   * Returns the cursor of {@code page} unchanged if it is full and lacks {@code producerId}, or has
   * format version 13. An entry on a later page replaces one on that page.
   */
  private static ByteString putEntry(CommittedState page, String producerId, RecordedRange range) {
    if (page.cursor().startsWith(FORMAT_VERSION_13)) {
      return page.cursor();
    }
    Map<String, RecordedRange> entries = parsePage(page);
    entries.put(producerId, range);
    ByteString.Output bytes = ByteString.newOutput();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      FORMAT_VERSION.writeTo(output);
      for (Map.Entry<String, RecordedRange> entry : entries.entrySet()) {
        output.writeUTF(entry.getKey());
        entry.getValue().writeFields(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.size() <= Producer.MAX_CURSOR_BYTES ? bytes.toByteString() : page.cursor();
  }

  private static Map<String, RecordedRange> parsePage(CommittedState page) {
    Map<String, RecordedRange> entries = new LinkedHashMap<>();
    boolean isVersion13 = page.cursor().startsWith(FORMAT_VERSION_13);
    try (DataInputStream input =
        new DataInputStream(
            InputIndex.readEntry(page, isVersion13 ? FORMAT_VERSION_13 : FORMAT_VERSION)
                .newInput())) {
      while (input.available() > 0) {
        entries.put(input.readUTF(), RecordedRange.readFields(input, isVersion13));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the cursor of producer '%s' has an incomplete entry".formatted(page.producerId()), e);
    }
    return entries;
  }
}
