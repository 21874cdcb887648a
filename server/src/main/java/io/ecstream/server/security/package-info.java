/** Certificates, TLS contexts and authorization. See docs/security.md. */
package io.ecstream.server.security;
