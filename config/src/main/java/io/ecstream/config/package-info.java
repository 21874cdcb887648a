/** Reads, validates and writes the cluster configuration and the job. See docs/configuration.md. */
package io.ecstream.config;
