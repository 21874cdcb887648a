/** The command {@code consume}, and the output file that it continues after a crash. */
package io.ecstream.cli.consume;
