/**
 * {@code RecordLog}, the durable store of payload and results, in recycled segment files. See
 * docs/internals/formats.md.
 */
package io.ecstream.server.storage;
