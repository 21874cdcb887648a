/** Writes the data directories of a cluster from a backup. No node runs this code. */
package io.ecstream.server.restore;
