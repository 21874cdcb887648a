/**
 * The Java client: {@code Producer}, {@code Subscriber} and {@code AdminClient}. See
 * docs/clients.md.
 */
package io.ecstream.client;
