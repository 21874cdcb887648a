/** The commands {@code demo}, {@code bench} and {@code chaos}. */
package io.ecstream.cli.bench;
