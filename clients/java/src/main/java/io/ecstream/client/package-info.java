/**
 * The Java client: {@code Producer}, {@code Subscriber} and {@code AdminClient}. See
 * docs/reference/clients.md.
 */
package io.ecstream.client;
