package io.ecstream.cli.kafka;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.kafka.ConnectorListener;
import java.io.PrintWriter;

/** Reports an import or an export on standard error. */
record PrintingListener(ProgressReporter progress, PrintWriter errors)
    implements ConnectorListener {
  @Override
  public void onCommit(long recordCount) {
    progress.addCount(recordCount);
  }

  @Override
  public void onSkip(String problem) {
    errors.println("skipped: " + problem);
  }

  @Override
  public void onWarning(String problem) {
    errors.println("warning: " + problem);
  }
}
