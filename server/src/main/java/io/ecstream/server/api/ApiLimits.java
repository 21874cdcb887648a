package io.ecstream.server.api;

/** The memory limits of the public API that the server and its services share. */
public final class ApiLimits {
  /** What gRPC buffers for each call, not each connection, while the service does not read. */
  public static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  /** The memory for all partly received requests of a node, or all unsent results of a sink. */
  public static final int BUDGET_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 4, 0, Integer.MAX_VALUE);

  private ApiLimits() {}
}
