package io.ecstream.verify.workload;

import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.EventColumns;

/** The origin of the rows of a {@link Workload}. */
public interface Dataset {
  /** Returns the name that a report states. */
  String getName();

  /**
   * Returns the streams, labels and raw features of 1 to {@code maxRowCount} rows for {@code job}.
   * Other columns are ignored.
   */
  EventColumns createRows(Job job, long seed, int maxRowCount);
}
