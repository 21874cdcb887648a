/**
 * Turns the committed order into results, on each sink. {@code ScoringPipeline} takes what the
 * {@code holder}s and processors send, runs the update chain, decodes the replies, requests what is
 * missing, and returns results to the {@code sink} package.
 */
package io.ecstream.server.scoring;
