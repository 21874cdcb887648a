package io.ecstream.testing;

import org.opentest4j.TestAbortedException;

/** Reports that an {@link ExpectedFailure} occurred. {@code .ci/run} counts it by this name. */
public final class ExpectedFailureException extends TestAbortedException {
  private static final long serialVersionUID = 1;

  ExpectedFailureException(String knownIssue, Throwable cause) {
    super(knownIssue, cause);
  }
}
