package io.ecstream.server.admin;

import io.grpc.Status;

/** The heap that imports and exports of models take. */
public final class ModelTransfers {
  public static final Status NO_MEMORY =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "this sink's heap has no room for the model now; retry after other imports and exports have ended and the backlog is consumed, or raise -Xmx in ECSTREAM_SINK_JAVA_OPTIONS");

  private ModelTransfers() {}

  /** For the parsed lists, which grow by half, their copies as arrays, and the table. */
  public static long estimateImportBytes(long requestBytes) {
    return 3 * requestBytes;
  }

  /** For the table, and 8 bytes per value in an array and in a list that grows by half. */
  public static long estimateExportBytes(long weightCount, boolean includesOptimizerState) {
    return weightCount * (includesOptimizerState ? 48 : 36);
  }
}
