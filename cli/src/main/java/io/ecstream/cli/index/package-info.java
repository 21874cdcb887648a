/** The local index of event keys, by which {@code produce} finds the overlap of two inputs. */
package io.ecstream.cli.index;
