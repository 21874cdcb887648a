/** The calls by which a sink serves an online backup. Package {@code restore} reverses them. */
package io.ecstream.server.backup;
