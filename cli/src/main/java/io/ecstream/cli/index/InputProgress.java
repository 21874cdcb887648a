package io.ecstream.cli.index;

/**
 * What the cursor of a producer id says about its input.
 *
 * @param rowCount the number of leading rows that are committed or were skipped
 * @param token identifies the run that committed the cursor
 */
public record InputProgress(long rowCount, long token) {}
