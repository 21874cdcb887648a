package io.ecstream.packing;

import java.nio.ByteBuffer;

/**
 * An unpacked column of byte strings.
 *
 * @param lengths one uint16 for each row
 * @param bytes the rows' bytes, concatenated
 */
public record TextColumn(ByteBuffer lengths, ByteBuffer bytes) {}
