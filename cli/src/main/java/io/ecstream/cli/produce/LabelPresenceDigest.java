package io.ecstream.cli.produce;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;

/** A running hash of whether each event has a label, which is a part of its key. */
final class LabelPresenceDigest {
  private long hash = 1;

  /** Returns the hash of {@code rowCount} events that all have, or all lack, a label. */
  static long hashUniformRows(long rowCount, boolean hasLabel) {
    LabelPresenceDigest digest = new LabelPresenceDigest();
    for (long row = 0; row < rowCount; row++) {
      digest.addRow(hasLabel);
    }
    return digest.getHash();
  }

  void addEvents(EventColumns events) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    while (labels.hasRemaining()) {
      addRow(!Double.isNaN(labels.getDouble()));
    }
  }

  void addRow(boolean hasLabel) {
    hash = EventChecksums.mixValue(hash, hasLabel ? 1 : 0);
  }

  long getHash() {
    return hash;
  }
}
