package io.ecstream.cli.consume;

import com.google.common.hash.Hashing;
import io.ecstream.protocol.v1.Subscription;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The reader whose position an output follows. */
record OutputOwner(@Nullable String clusterId, String subscriptionName, long creationToken) {
  OutputOwner(@Nullable String clusterId, Subscription subscription) {
    this(clusterId, subscription.getName(), subscription.getCreationToken());
  }

  /**
   * Returns the value that {@link OutputState} stores. The hashed text has one line per field, so
   * an optional field, such as the index of a shard, can add a line without changing stored hashes.
   */
  long computeHash() {
    String text = clusterId + "\n" + subscriptionName + "\n" + creationToken;
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }
}
