package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.wire.ProducerRange;
import org.jspecify.annotations.Nullable;

/**
 * A produce request after its validation.
 *
 * @param payload its events in the {@link io.ecstream.server.payload.PayloadFormat}
 * @param rejection the response if the events cannot be stored, unless an earlier attempt has
 *     committed them under an earlier job
 */
public record PreparedRequest(
    ProducerRange range, ByteString payload, @Nullable ProduceResponse rejection) {}
