package io.ecstream.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  interface MarkedMethods {
    @ExpectedFailure("known issue")
    void runDeterministically();

    @ExpectedFailure(value = "known race", isDeterministic = false)
    void runNondeterministically();
  }

  @Test
  void reportsAFailureAsExpected() {
    AssertionError failure = new AssertionError("wrong result");

    assertThatThrownBy(
            () ->
                runTest(
                    "runDeterministically",
                    () -> {
                      throw failure;
                    }))
        .isInstanceOf(ExpectedFailureException.class)
        .hasMessage("known issue")
        .hasCause(failure);
  }

  @Test
  void failsADeterministicTestThatPasses() {
    assertThatThrownBy(() -> runTest("runDeterministically", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the test passed");
  }

  @Test
  void acceptsANondeterministicTestThatPasses() {
    assertThatCode(() -> runTest("runNondeterministically", () -> {})).doesNotThrowAnyException();
  }

  @Test
  void keepsAFailedAssumptionAnOrdinarySkip() {
    TestAbortedException skip = new TestAbortedException("no browser");

    assertThatThrownBy(
            () ->
                runTest(
                    "runDeterministically",
                    () -> {
                      throw skip;
                    }))
        .isSameAs(skip);
  }

  @SuppressWarnings("NullAway") // The result of an invocation of a void method is null.
  private static void runTest(String methodName, Executable body) throws Throwable {
    ExpectedFailureInterceptor.runTest(
        () -> {
          body.execute();
          return null;
        },
        MarkedMethods.class.getMethod(methodName));
  }
}
