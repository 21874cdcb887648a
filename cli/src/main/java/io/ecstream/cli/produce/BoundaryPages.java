package io.ecstream.cli.produce;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector.CommittedState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first and last event of each input that has ids, by its producer id. They are stored in the
 * cluster, so they cover the inputs that the local index lacks. The entries are in a list of pages,
 * which are the cursors of producer ids without events; docs/internals/formats.md has their format.
 */
final class BoundaryPages {
  /**
   * @param hasKeyHashes whether the hashes are the first 64 bits of the keys. Those of format
   *     versions 13 and 14 are from {@link EventChecksums#hashEvents}
   * @param finalProgress that of the cursor when the last run ended; null while it runs, after a
   *     kill, and in those format versions
   */
  record Boundaries(
      long rowCount,
      long firstHash,
      long lastHash,
      boolean hasKeyHashes,
      @Nullable InputProgress finalProgress) {
    /** Returns the entry of an input without ids, which was read with {@code layout}. */
    static Boundaries createUnkeyed(InputLayout layout) {
      return new Boundaries(0, 0, layout.epochs.getFirst(), true, null);
    }

    /** For an unkeyed entry: whether a file has the feature columns with which it was sent. */
    boolean mayOverlap(InputLayout layout) {
      return layout.epochs.contains((int) lastHash);
    }
  }

  private static final int FORMAT_VERSION = 16;

  /** The stored form of a null final progress. */
  private static final InputProgress NO_PROGRESS = new InputProgress(-1, 0);

  /** Follows the prefix of the registry. */
  private static final String PAGE_ID_PREFIX = "ranges-";

  /** Earlier releases fail at the cursor of an input without ids, and do not read these pages. */
  private static final String UNKEYED_PAGE_ID_PREFIX = PAGE_ID_PREFIX + "unkeyed-";

  /** Format versions 13 and 14 have this many first and last hashes, padded with zeros. */
  private static final int EARLIER_HASH_COUNT = 4;

  /** The bytes of an entry after those hashes, by format version. */
  private static final Map<Integer, Integer> EARLIER_SUFFIX_BYTES = Map.of(13, 0, 14, 206);

  private final InputRegistry registry;
  private final String pageIdPrefix;
  private final Map<String, Boundaries> boundariesByProducer = new LinkedHashMap<>();
  private final Map<String, Integer> pageIndexesByProducer = new HashMap<>();

  /** The pages before this one take no new entry. */
  private int openPageIndex;

  /** Fetches every page of the inputs with ids. */
  BoundaryPages(InputRegistry registry) throws InterruptedException {
    this(registry, PAGE_ID_PREFIX);
  }

  private BoundaryPages(InputRegistry registry, String pageIdPrefix) throws InterruptedException {
    this.registry = registry;
    this.pageIdPrefix = registry.idPrefix() + pageIdPrefix;
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = registry.fetchUnlessDeleted(this.pageIdPrefix + pageIndex);
      if (page != null && page.cursor().isEmpty()) {
        break;
      }
      boolean isWritable = page != null && page.cursor().byteAt(0) == FORMAT_VERSION;
      openPageIndex = isWritable ? pageIndex : pageIndex + 1;
      if (page != null) {
        Map<String, Boundaries> entries = parsePage(page);
        boundariesByProducer.putAll(entries);
        for (String producerId : entries.keySet()) {
          // For an earlier format, that is the next page, whose entry replaces this one.
          pageIndexesByProducer.put(producerId, openPageIndex);
        }
      }
    }
  }

  /** Fetches every page of the entries from {@link Boundaries#createUnkeyed}. */
  static BoundaryPages fetchUnkeyedPages(InputRegistry registry) throws InterruptedException {
    return new BoundaryPages(registry, UNKEYED_PAGE_ID_PREFIX);
  }

  /** Returns the entries, oldest first. */
  Map<String, Boundaries> getBoundariesByProducer() {
    return boundariesByProducer;
  }

  @Nullable InputProgress getFinalProgress(String producerId) {
    Boundaries boundaries = boundariesByProducer.get(producerId);
    return boundaries == null ? null : boundaries.finalProgress();
  }

  /** Adds or replaces the entry of {@code producerId}. It replaces one on an earlier page. */
  void commitBoundaries(String producerId, Boundaries boundaries) throws InterruptedException {
    for (int pageIndex = pageIndexesByProducer.getOrDefault(producerId, openPageIndex);
        !boundaries.equals(boundariesByProducer.get(producerId));
        pageIndex++) {
      String pageId = pageIdPrefix + pageIndex;
      if (registry.fetchUnlessDeleted(pageId) == null) {
        continue;
      }
      ByteString updated =
          registry.updateCursor(
              pageId,
              cursor -> putEntry(new CommittedState(pageId, 0, cursor), producerId, boundaries));
      if (boundaries.equals(parsePage(new CommittedState(pageId, 0, updated)).get(producerId))) {
        boundariesByProducer.put(producerId, boundaries);
        pageIndexesByProducer.put(producerId, pageIndex);
      }
    }
  }

  /** Returns the cursor of {@code page} unchanged if it is full, or has an earlier format. */
  private static ByteString putEntry(
      CommittedState page, String producerId, Boundaries boundaries) {
    if (!page.cursor().isEmpty() && page.cursor().byteAt(0) != FORMAT_VERSION) {
      return page.cursor();
    }
    Map<String, Boundaries> entries = parsePage(page);
    entries.put(producerId, boundaries);
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT_VERSION);
    entries.forEach(
        (inputId, entry) -> {
          output.writeUTF(inputId);
          output.writeLong(entry.rowCount());
          output.writeLong(entry.firstHash());
          output.writeLong(entry.lastHash());
          InputProgress progress = Objects.requireNonNullElse(entry.finalProgress(), NO_PROGRESS);
          output.writeLong(progress.rowCount());
          output.writeLong(progress.token());
        });
    ByteString cursor = ByteString.copyFrom(output.toByteArray());
    return cursor.size() <= Producer.MAX_CURSOR_BYTES ? cursor : page.cursor();
  }

  private static Map<String, Boundaries> parsePage(CommittedState page) {
    Map<String, Boundaries> entries = new LinkedHashMap<>();
    try (DataInputStream input = new DataInputStream(page.cursor().newInput())) {
      int version = page.cursor().isEmpty() ? FORMAT_VERSION : input.read();
      if (version != FORMAT_VERSION && !EARLIER_SUFFIX_BYTES.containsKey(version)) {
        throw new CursorVersionException(page);
      }
      while (input.available() > 0) {
        entries.put(
            input.readUTF(),
            version == FORMAT_VERSION ? readEntry(input) : readEarlierEntry(input));
        input.skipNBytes(EARLIER_SUFFIX_BYTES.getOrDefault(version, 0));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the cursor of producer '%s' has an incomplete entry".formatted(page.producerId()), e);
    }
    return entries;
  }

  private static Boundaries readEntry(DataInputStream input) throws IOException {
    long rowCount = input.readLong();
    long firstHash = input.readLong();
    long lastHash = input.readLong();
    InputProgress progress = new InputProgress(input.readLong(), input.readLong());
    return new Boundaries(
        rowCount, firstHash, lastHash, true, progress.equals(NO_PROGRESS) ? null : progress);
  }

  private static Boundaries readEarlierEntry(DataInputStream input) throws IOException {
    long rowCount = input.readLong();
    long[] hashes = new long[2 * EARLIER_HASH_COUNT];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = input.readLong();
    }
    int lastIndex = EARLIER_HASH_COUNT + Math.clamp(rowCount, 1, EARLIER_HASH_COUNT) - 1;
    return new Boundaries(rowCount, hashes[0], hashes[lastIndex], false, null);
  }
}
