/** Measures latency, output gaps, CPU time, memory and the disk roofline. */
package io.ecstream.bench.measure;
