package io.ecstream.client;

/**
 * Another reader has opened a shard of this subscriber. That reader gets the results that this one
 * has not committed.
 */
public final class SubscriberFencedException extends ClientException {
  private static final long serialVersionUID = 1L;

  SubscriberFencedException(String message) {
    super(message);
  }
}
