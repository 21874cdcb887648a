package io.ecstream.bench.load;

import io.ecstream.verify.check.StartState;

/** The system under load. */
public interface LoadTarget extends RequestTarget, ResultSource, AutoCloseable {
  StartState getStartState();

  @Override
  void close();
}
