/**
 * The producer's state machine, without I/O. It is public only for ecstream's own simulation, and
 * not part of the client's API.
 */
@NullMarked
package io.ecstream.client.sending;

import org.jspecify.annotations.NullMarked;
