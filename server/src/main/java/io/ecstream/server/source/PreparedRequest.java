package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.ProducerRange;

/**
 * A valid produce request, ready to be stored.
 *
 * @param payload its events in the {@link io.ecstream.server.payload.PayloadFormat}
 */
public record PreparedRequest(ProducerRange range, ByteString payload) {}
