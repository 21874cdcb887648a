package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProduceRequest;
import org.jspecify.annotations.Nullable;

/**
 * The events of one request, encoded before they enter the send window.
 *
 * @param events a request that has only its events
 * @param cursor null repeats the previous one
 */
record EncodedSlice(ProduceRequest events, @Nullable ByteString cursor) {}
