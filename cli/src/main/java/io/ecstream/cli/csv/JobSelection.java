package io.ecstream.cli.csv;

import io.ecstream.protocol.v1.JobDescription;

/**
 * The features that are read from an input.
 *
 * @param parsedJob has every feature of the events, including those that only earlier jobs had
 * @param sentJob has the features whose values must be valid. An invalid value of any other feature
 *     is read as missing, since the cluster ignores a removed feature
 */
public record JobSelection(JobDescription parsedJob, JobDescription sentJob) {}
