/** The holder's part of the {@code handoff} plan, in which the model moves to the rows. */
package io.ecstream.server.training;
