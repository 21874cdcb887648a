/** Synthetic events and their send times, as functions of a seed. */
package io.ecstream.verify.workload;
