/** The commands {@code model export} and {@code model import}, and their JSON file. */
package io.ecstream.cli.model;
