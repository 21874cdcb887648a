/** The backup file, and the commands that write it from a cluster and restore a cluster from it. */
package io.ecstream.launcher.backup;
