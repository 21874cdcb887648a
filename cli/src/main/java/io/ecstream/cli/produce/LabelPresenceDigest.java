package io.ecstream.cli.produce;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;

/** A running hash of whether each event has a label, which is a part of its key. */
final class LabelPresenceDigest {
  /** The value in the cursor of an earlier release. */
  static final long UNKNOWN_HASH = 0;

  private long hash = 1;

  void addEvents(EventColumns events) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    while (labels.hasRemaining()) {
      hash = EventChecksums.mixValue(hash, Double.isNaN(labels.getDouble()) ? 0 : 1);
    }
  }

  long getHash() {
    return hash;
  }
}
