package io.ecstream.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behaviour and fails because of a known issue. The test
 * runs, and its failure is reported as an {@link ExpectedFailureException}. A failure of its setup
 * or teardown methods stays a failure.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** The known issue. */
  String value();

  /** Whether the issue shows in every run, so that a test that passes is an error. */
  boolean isDeterministic() default true;
}
