/**
 * Turns the committed order into results on the driving sink. {@code ScoringPipeline} dispatches to
 * a {@code holder}, runs the update chain, decodes the replies, and returns results to the {@code
 * sink} package.
 */
package io.ecstream.server.scoring;
