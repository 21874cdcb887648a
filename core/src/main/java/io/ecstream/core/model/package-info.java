/**
 * The job, the model and its optimizers. {@code Learner} is the entry point, and {@code
 * ReferenceRun} the uncoded run with which every result must agree.
 */
package io.ecstream.core.model;
