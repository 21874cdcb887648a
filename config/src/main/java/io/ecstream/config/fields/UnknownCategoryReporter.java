package io.ecstream.config.fields;

import io.ecstream.config.fields.UnknownCategoryCounts.Share;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Warns of text columns with unknown values. It measures consecutive windows of events, and reports
 * a column whenever its share exceeds the last reported one, or 0, by {@link #MIN_RATIO_INCREASE}.
 * So it reports a column at most ten times. Thread-safe.
 */
public final class UnknownCategoryReporter {
  private static final int WINDOW_EVENT_COUNT = 1000;
  private static final double MIN_RATIO_INCREASE = 0.1;

  /** The share of fewer events is too noisy to compare with that of a full window. */
  private static final int MIN_LAST_WINDOW_EVENT_COUNT = 100;

  private final UnknownCategoryCounts counts;
  private final Consumer<String> onWarning;
  private final Map<String, Double> reportedRatios = new HashMap<>();
  private int windowEventCount;
  private boolean hasFullWindow;

  public UnknownCategoryReporter(JobDescription job, Consumer<String> onWarning) {
    counts = new UnknownCategoryCounts(job);
    this.onWarning = onWarning;
  }

  /** Adds events that have the features of the job. */
  public synchronized void addEvents(EventColumns events) {
    counts.addRows(Columns.viewColumn(events.getFeatures()).asDoubleBuffer());
    windowEventCount += Columns.countEvents(events);
    if (windowEventCount >= WINDOW_EVENT_COUNT) {
      hasFullWindow = true;
      reportWindow();
    }
  }

  /** Reports on the events after the last full window. Call this at the end of the input. */
  public synchronized void finishInput() {
    if (!hasFullWindow || windowEventCount >= MIN_LAST_WINDOW_EVENT_COUNT) {
      reportWindow();
    }
  }

  private void reportWindow() {
    for (Share share : counts.listShares()) {
      if (share.ratio() >= reportedRatios.getOrDefault(share.column(), 0.0) + MIN_RATIO_INCREASE) {
        reportedRatios.put(share.column(), share.ratio());
        onWarning.accept(
            String.format(
                Locale.ROOT,
                "%.0f%% of the last %,.0f values of '%s' are none of the job's categories, so they have no weight; check their spelling, or add them to the job",
                100 * share.ratio(),
                share.valueCount(),
                share.column()));
      }
    }
    counts.decayCounts(0);
    windowEventCount = 0;
  }
}
