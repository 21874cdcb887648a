/** The commands that list and delete producer ids. */
package io.ecstream.cli.producer;
