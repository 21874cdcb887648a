package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;

/**
 * The records that store the entries of one id, for one read and one write. The id's own record has
 * the newest page of entries, and lists the earlier pages. docs/formats.md has the layout.
 */
final class EntryPages {
  /** Keeps a page, with stream names of up to 1,024 bytes, within Kafka's 1 MB per record. */
  static final int PAGE_ENTRY_COUNT = 900;

  /** No {@link JoinEntry} has this format, so a release without pages refuses the record. */
  private static final byte PAGE_LIST_FORMAT = 4;

  /** No id starts with this byte, which does not occur in UTF-8. */
  private static final byte PAGE_KEY_PREFIX = (byte) 0xfe;

  private final JoinState state;
  private final byte[] idKey;

  /** The arrival time of the last entry of each earlier page, in ascending order. */
  private final List<Long> pageEnds = new ArrayList<>();

  private final List<JoinEntry> newestPage;
  private final Map<Long, List<JoinEntry>> storedPages = new HashMap<>();

  EntryPages(JoinState state, String id) {
    this.state = state;
    this.idKey = id.getBytes(UTF_8);
    ByteBuffer input =
        ByteBuffer.wrap(Objects.requireNonNullElse(state.readEntries(idKey), new byte[0]));
    if (input.hasRemaining() && input.get(0) == PAGE_LIST_FORMAT) {
      for (int remaining = input.position(1).getInt(); remaining > 0; remaining--) {
        pageEnds.add(input.getLong());
      }
    }
    this.newestPage = decodePage(input);
  }

  boolean hasEarlierPages() {
    return !pageEnds.isEmpty();
  }

  boolean isNewestPageFull() {
    return newestPage.size() >= PAGE_ENTRY_COUNT;
  }

  /** Stores {@code entry} in the newest page, which must not be full, and reads no other page. */
  void appendEntry(JoinEntry entry) {
    newestPage.add(entry);
    state.writeEntries(idKey, encodePage(pageEnds, newestPage));
  }

  /** Returns the entries of all pages, in the order of arrival. */
  List<JoinEntry> readEntries() {
    List<JoinEntry> entries = new ArrayList<>();
    for (long pageEnd : pageEnds) {
      byte[] bytes = Objects.requireNonNull(state.readEntries(createPageKey(pageEnd)));
      List<JoinEntry> page = decodePage(ByteBuffer.wrap(bytes));
      storedPages.put(pageEnd, page);
      entries.addAll(page);
    }
    entries.addAll(newestPage);
    return entries;
  }

  /** Replaces the result of {@link #readEntries}. Writes no earlier page that is unchanged. */
  void writeEntries(NavigableMap<Long, JoinEntry> entriesByArrival) {
    List<List<JoinEntry>> pages = splitEntries(entriesByArrival);
    List<JoinEntry> lastPage = pages.removeLast();
    List<Long> newPageEnds = new ArrayList<>();
    for (List<JoinEntry> page : pages) {
      long pageEnd = page.getLast().arrivalNanos();
      newPageEnds.add(pageEnd);
      if (!page.equals(storedPages.remove(pageEnd))) {
        state.writeEntries(createPageKey(pageEnd), encodePage(List.of(), page));
      }
    }
    storedPages.keySet().forEach(pageEnd -> state.writeEntries(createPageKey(pageEnd), null));
    state.writeEntries(idKey, lastPage.isEmpty() ? null : encodePage(newPageEnds, lastPage));
  }

  /** Returns at least one page. Keeps the stored boundaries, unless adjacent pages fit into one. */
  private List<List<JoinEntry>> splitEntries(NavigableMap<Long, JoinEntry> entriesByArrival) {
    List<List<JoinEntry>> pages = new ArrayList<>();
    pages.add(new ArrayList<>());
    long previousEnd = Long.MIN_VALUE;
    for (long pageEnd : Iterables.concat(pageEnds, List.of(Long.MAX_VALUE))) {
      var range = entriesByArrival.subMap(previousEnd, false, pageEnd, true).values();
      for (List<JoinEntry> part : Lists.partition(List.copyOf(range), PAGE_ENTRY_COUNT)) {
        if (pages.getLast().size() + part.size() > PAGE_ENTRY_COUNT) {
          pages.add(new ArrayList<>());
        }
        pages.getLast().addAll(part);
      }
      previousEnd = pageEnd;
    }
    return pages;
  }

  private static List<JoinEntry> decodePage(ByteBuffer input) {
    List<JoinEntry> page = new ArrayList<>();
    while (input.hasRemaining()) {
      page.add(JoinEntry.readEntry(input));
    }
    return page;
  }

  private static byte[] encodePage(List<Long> earlierPageEnds, List<JoinEntry> page) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    if (!earlierPageEnds.isEmpty()) {
      output.writeByte(PAGE_LIST_FORMAT);
      output.writeInt(earlierPageEnds.size());
      earlierPageEnds.forEach(output::writeLong);
    }
    page.forEach(entry -> output.write(entry.toBytes()));
    return output.toByteArray();
  }

  private static byte[] createPageKey(long pageEnd) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(PAGE_KEY_PREFIX).putLong(pageEnd).array();
  }
}
