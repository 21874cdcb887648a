package io.ecstream.server.dispatch;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RecordReference;
import java.util.Optional;
import java.util.function.Consumer;

/** The payload records of this node. */
public interface PayloadSource {
  /**
   * Loads a payload; {@code completion}, which may run at once, gets empty unless it is here and
   * matches the checksum of {@code reference}.
   */
  void loadPayload(RecordReference reference, Consumer<Optional<ByteString>> completion);

  /** Reads a payload into the cache, if that has room and lacks it. */
  void prefetchPayload(RecordReference reference);

  /** Lets the cache evict a payload that no dispatch awaits any more. */
  void releasePayload(RecordReference reference);
}
