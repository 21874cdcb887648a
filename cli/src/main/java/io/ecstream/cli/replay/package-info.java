/** The command {@code replay}, which compares a result file with the uncoded run. */
package io.ecstream.cli.replay;
