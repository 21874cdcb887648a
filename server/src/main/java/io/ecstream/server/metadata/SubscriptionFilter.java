package io.ecstream.server.metadata;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.TreeSet;

/** The normalized stream filter of a subscription. Immutable. */
public final class SubscriptionFilter {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 1024;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final StreamFilter message;
  private final long hash;

  public SubscriptionFilter(StreamFilter filter) {
    message =
        StreamFilter.newBuilder()
            .addAllNames(new TreeSet<>(filter.getNamesList()))
            .addAllPrefixes(new TreeSet<>(filter.getPrefixesList()))
            .build();
    hash = Hashing.farmHashFingerprint64().hashBytes(message.toByteArray()).asLong() | 1;
  }

  /** Throws IllegalArgumentException unless {@code filter} is within the limits of the API. */
  public static void validateFilter(StreamFilter filter) {
    int entryCount = countEntries(filter);
    if (entryCount == 0 || entryCount > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "filter has %d names and prefixes; it must have 1 to %d"
              .formatted(entryCount, MAX_ENTRY_COUNT));
    }
    if (filter.getPrefixesList().contains("")) {
      throw new IllegalArgumentException(
          "filter has an empty prefix; omit the filter to read every stream");
    }
    for (String entry : Iterables.concat(filter.getNamesList(), filter.getPrefixesList())) {
      if (Utf8.encodedLength(entry) > MAX_ENTRY_BYTES) {
        throw new IllegalArgumentException(
            "filter has a name or prefix of %d bytes; the limit is %d"
                .formatted(Utf8.encodedLength(entry), MAX_ENTRY_BYTES));
      }
    }
  }

  public StreamFilter getMessage() {
    return message;
  }

  /** Returns a nonzero hash. Stored proposals contain it, so its definition must not change. */
  public long getHash() {
    return hash;
  }

  long getChargedBytes() {
    return message.getSerializedSize() + (long) ENTRY_OVERHEAD_BYTES * countEntries(message);
  }

  private static int countEntries(StreamFilter filter) {
    return filter.getNamesCount() + filter.getPrefixesCount();
  }
}
