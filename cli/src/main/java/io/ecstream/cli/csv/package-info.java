/** Reads event CSV files, and reads and writes result CSV files. See docs/files.md. */
package io.ecstream.cli.csv;
