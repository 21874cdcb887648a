/**
 * The sink role: runs the {@code scoring} pipeline, passes its output to the {@code results}
 * package, and proposes checkpoints.
 */
package io.ecstream.server.sink;
