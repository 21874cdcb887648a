/**
 * Reads, validates and writes the cluster configuration and the job. See
 * docs/reference/configuration.md.
 */
package io.ecstream.config;
