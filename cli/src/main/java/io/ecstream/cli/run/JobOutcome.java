package io.ecstream.cli.run;

import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.ExportModelResponse;

/** The prediction of one job for each event, and its final model. */
@SuppressWarnings("ArrayRecordComponent")
record JobOutcome(Job job, double[] predictions, ExportModelResponse model) {}
