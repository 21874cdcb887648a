package io.ecstream.cli.consume;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The reader whose position an output follows. */
record OutputOwner(
    @Nullable String clusterId,
    String subscriptionName,
    long creationToken,
    @Nullable Integer shardIndex) {
  /** Returns the value that {@link OutputState} stores. The hashed text has one line per field. */
  long computeHash() {
    String text = clusterId + "\n" + subscriptionName + "\n" + creationToken;
    return Hashing.farmHashFingerprint64()
        .hashString(shardIndex == null ? text : text + "\n" + shardIndex, StandardCharsets.UTF_8)
        .asLong();
  }
}
