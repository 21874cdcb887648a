/**
 * The sink role: drives or follows the {@code scoring} pipeline, retains the results, and sends
 * them to subscribers through the {@code api} package.
 */
package io.ecstream.server.sink;
