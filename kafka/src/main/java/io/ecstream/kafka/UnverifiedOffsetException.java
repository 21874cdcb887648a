package io.ecstream.kafka;

import org.apache.kafka.common.errors.TimeoutException;

/** A broker has listed an end offset, but may be a former leader. */
final class UnverifiedOffsetException extends TimeoutException {
  private static final long serialVersionUID = 1L;

  UnverifiedOffsetException(String message) {
    super(message);
  }
}
