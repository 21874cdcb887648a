/**
 * The command {@code job init}, which derives a job from a CSV, and the check of feature scales.
 */
package io.ecstream.cli.job;
