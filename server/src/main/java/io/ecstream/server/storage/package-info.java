/**
 * {@code RecordLog}, the durable store of payload and results, in recycled segment files. See
 * docs/formats.md.
 */
package io.ecstream.server.storage;
