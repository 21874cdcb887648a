/** Sends an open-loop load to a cluster or a single process, and receives the results. */
package io.ecstream.bench.load;
