/** Reads event CSV files, and reads and writes result CSV files. See docs/reference/files.md. */
package io.ecstream.cli.csv;
