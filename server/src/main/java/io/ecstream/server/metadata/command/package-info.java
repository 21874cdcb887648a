/**
 * What the tables of the metadata share to apply a command: its outcome, its limits, and the tokens
 * that identify a repeated one.
 */
package io.ecstream.server.metadata.command;
