package io.ecstream.server.metadata;

import com.google.common.hash.Hashing;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.TreeSet;

/** The normalized filter of a subscription. Immutable. */
public final class SubscriptionFilter {
  private final StreamFilter message;
  private final long hash;

  public SubscriptionFilter(StreamFilter filter) {
    message =
        StreamFilter.newBuilder()
            .addAllNames(new TreeSet<>(filter.getNamesList()))
            .addAllPrefixes(new TreeSet<>(filter.getPrefixesList()))
            .setUnlabelledOnly(filter.getUnlabelledOnly())
            .build();
    hash = Hashing.farmHashFingerprint64().hashBytes(message.toByteArray()).asLong() | 1;
  }

  public StreamFilter getMessage() {
    return message;
  }

  /** Returns a nonzero hash. Stored proposals contain it, so its definition must not change. */
  public long getHash() {
    return hash;
  }

  long getChargedBytes() {
    return SubscriptionRequests.computeCharge(message);
  }
}
