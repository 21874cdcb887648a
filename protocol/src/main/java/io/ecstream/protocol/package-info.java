/** Validation and column operations on the messages of the public API, for clients and nodes. */
package io.ecstream.protocol;
