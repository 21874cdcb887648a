package io.ecstream.server.dispatch;

/**
 * A run that its source has dispatched before the commit.
 *
 * @param sinkPair the commit must name it
 * @param finishRun call once, when the commit is applied or has failed
 */
public record EarlyRun(int sinkPair, Runnable finishRun) {}
