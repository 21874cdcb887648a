package io.ecstream.verify.history;

/**
 * An acknowledged request in the recorded history.
 *
 * @param sendNanos a time before the client had the events
 * @param acknowledgementNanos a time after the client learned of their commit
 */
public record Request(
    int producer,
    long firstSequence,
    long endSequence,
    long sendNanos,
    long acknowledgementNanos) {}
