/** The commands {@code kafka import}, {@code kafka export} and {@code kafka join}. */
package io.ecstream.cli.kafka;
