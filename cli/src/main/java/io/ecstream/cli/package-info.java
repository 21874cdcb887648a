/**
 * The {@code ecstream} command. {@code Main} lists the subcommands, which are in the subpackages.
 */
package io.ecstream.cli;
