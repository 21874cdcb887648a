/** The commands that list, create and delete subscriptions. */
package io.ecstream.cli.subscription;
