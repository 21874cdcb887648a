package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.PackedEvents;
import org.jspecify.annotations.Nullable;

/**
 * The events of one request, packed before they enter the send window.
 *
 * @param cursor null repeats the previous one
 */
record PackedSlice(PackedEvents events, @Nullable ByteString cursor) {}
