/** The certificates of a cluster, their files, and the identities that they carry. */
package io.ecstream.config.certificates;
