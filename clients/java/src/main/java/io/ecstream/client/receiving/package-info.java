/**
 * The subscriber's state machine, without I/O. It is public only for ecstream's own simulation, and
 * not part of the client's API.
 */
@NullMarked
package io.ecstream.client.receiving;

import org.jspecify.annotations.NullMarked;
