package io.ecstream.cli.job;

import io.ecstream.core.model.Job;

/** A job, and the number of CSV rows from which it was derived. */
public record InferredJob(Job job, long rowCount) {}
