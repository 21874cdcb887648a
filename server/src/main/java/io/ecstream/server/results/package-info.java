/** The store of retained results, and the copy that a source keeps while a sink has none. */
package io.ecstream.server.results;
