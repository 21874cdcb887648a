/** The commands {@code cluster} and {@code node}. */
package io.ecstream.cli.cluster;
