/** The commands {@code kafka import} and {@code kafka export}. */
package io.ecstream.cli.kafka;
