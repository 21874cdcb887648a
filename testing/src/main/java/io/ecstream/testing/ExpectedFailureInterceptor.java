package io.ecstream.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the outcome of a test method that has an {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    runTest(invocation, invocationContext.getExecutable());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    runTest(invocation, invocationContext.getExecutable());
  }

  static void runTest(Invocation<@Nullable Void> invocation, Method testMethod) throws Throwable {
    ExpectedFailure marker = testMethod.getAnnotation(ExpectedFailure.class);
    try {
      invocation.proceed();
    } catch (TestAbortedException e) {
      // A failed assumption is an ordinary skip.
      throw e;
    } catch (AssertionError | Exception e) {
      throw new ExpectedFailureException(marker.value(), e);
    }
    if (marker.isDeterministic()) {
      throw new AssertionError(
          "the test passed; remove its @ExpectedFailure and the known issue: " + marker.value());
    }
  }
}
