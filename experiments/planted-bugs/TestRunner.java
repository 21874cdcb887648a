import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.MethodFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs the methods of a test class that match a regular expression, and prints one line for each
 * failure as it occurs.
 */
final class TestRunner implements TestExecutionListener {
  public static void main(String[] arguments) {
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(arguments[0]))
                .filters(MethodFilter.includeMethodNamePatterns(".*#" + arguments[1]))
                .build(),
            new TestRunner());
    System.exit(0);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (result.getStatus() == TestExecutionResult.Status.FAILED
        && test.getSource().orElse(null) instanceof MethodSource method) {
      String message = result.getThrowable().orElseThrow().toString().replaceAll("\\s+", " ");
      System.out.println("failed " + method.getMethodName() + ": " + message);
    }
  }
}
