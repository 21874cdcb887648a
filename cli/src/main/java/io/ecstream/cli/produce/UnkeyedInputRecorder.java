package io.ecstream.cli.produce;

import io.ecstream.cli.produce.BoundaryPages.Boundaries;
import io.ecstream.client.ClientException;
import io.grpc.Status;
import java.io.PrintWriter;

/**
 * Records an input without ids in the {@link BoundaryPages} before it is sent. If a job update
 * names an id column, its rows get keys that no index has, so it then counts as not indexed.
 */
record UnkeyedInputRecorder(
    InputRegistry registry, String producerId, InputLayout layout, PrintWriter errors)
    implements KeyCheck {
  @Override
  public long startRun() throws InterruptedException {
    try {
      BoundaryPages pages = BoundaryPages.fetchUnkeyedPages(registry);
      if (!pages.getBoundariesByProducer().containsKey(producerId)) {
        pages.commitBoundaries(producerId, Boundaries.createUnkeyed(layout));
      }
    } catch (ClientException e) {
      Status.Code code = Status.fromThrowable(e).getCode();
      // The metadata limit and a certificate of only this producer id must not prevent the run.
      if (code != Status.Code.OUT_OF_RANGE && code != Status.Code.PERMISSION_DENIED) {
        throw e;
      }
      errors.println(
          "Warning: if a job update names an id column, a file that overlaps this input will not be recognized: "
              + e.getMessage());
    }
    return 0;
  }
}
