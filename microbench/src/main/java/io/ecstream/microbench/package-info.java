/** JMH benchmarks of the kernels. */
package io.ecstream.microbench;
