/**
 * The replicated state machine, {@code MetadataState}, and the rules that span several of its
 * tables. Each subpackage but {@code replica} has the tables of one subject. Their methods that
 * change a table are public only for this package: a role reads the tables, and changes them by
 * proposing a command.
 */
package io.ecstream.server.metadata;
