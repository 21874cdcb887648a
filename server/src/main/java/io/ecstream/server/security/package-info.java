/** Certificates, TLS contexts and authorization. See docs/reference/security.md. */
package io.ecstream.server.security;
