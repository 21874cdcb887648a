/**
 * The lossless column encoding that docs/internals/packing.md specifies.
 *
 * <p>Buffer arguments are read from position to limit as little-endian, and are not modified.
 * Packed input is untrusted: a decoder throws {@link java.lang.IllegalArgumentException} for
 * malformed bytes, and its caller states the size of the output.
 */
package io.ecstream.packing;
