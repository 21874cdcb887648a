/**
 * A node as a process. {@code NodeMain} reads the configuration, and {@code NodeAssembly} connects
 * the role to real threads, sockets and files.
 */
package io.ecstream.server.node;
