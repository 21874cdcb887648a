package io.ecstream.cli.job;

import io.ecstream.core.model.Job;
import java.util.List;

/**
 * A job, and the number of CSV rows from which it was derived.
 *
 * @param unusedTextColumns the names of the text columns that are not features
 */
public record InferredJob(Job job, long rowCount, List<String> unusedTextColumns) {}
