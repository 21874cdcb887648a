/** The sources and sinks, their pairs, and the cluster version that all of them support. */
package io.ecstream.server.metadata.members;
