/**
 * One benchmark run. {@code Benchmark} combines load, fault, checks and measurements in a report.
 */
package io.ecstream.bench.run;
