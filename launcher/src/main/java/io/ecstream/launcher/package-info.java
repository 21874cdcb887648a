/**
 * Generates a configuration, and runs its nodes as processes of this machine. {@code LocalCluster}
 * is the entry point.
 */
package io.ecstream.launcher;
