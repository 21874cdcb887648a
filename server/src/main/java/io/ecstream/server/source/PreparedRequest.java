package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.ProducerRange;

/**
 * A valid produce request, ready to be stored.
 *
 * @param payload serialized event columns with standardized features
 */
public record PreparedRequest(ProducerRange range, ByteString payload) {}
