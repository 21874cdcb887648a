package io.ecstream.server.scoring;

import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import org.jspecify.annotations.Nullable;

/** Follows the entries that leave a {@link ScoringPipeline}'s window, on the role thread. */
public interface BatchListener {
  /**
   * Takes one entry, with whatever this sink has of it. The entries come in order, but a skip to a
   * checkpoint omits some, and a new pipeline may repeat some. The arguments are immutable.
   */
  void handleBatch(
      OrderedBatch entry,
      @Nullable Model scoringModel,
      @Nullable PackedRows labelledRows,
      @Nullable ResultBatch results);
}
