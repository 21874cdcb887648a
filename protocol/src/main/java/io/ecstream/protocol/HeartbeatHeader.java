package io.ecstream.protocol;

import io.grpc.Metadata;

/**
 * The request header with which a Produce call accepts heartbeats on demand. Without it, as from
 * the clients of 0.4.0 and earlier, a call gets one every 20 ms. A second header asks for
 * STATUS_RECEIVING, which the clients of 0.5.0 and earlier would take for a refusal.
 */
public final class HeartbeatHeader {
  private static final Metadata.Key<String> KEY =
      Metadata.Key.of("ecstream-heartbeats", Metadata.ASCII_STRING_MARSHALLER);
  private static final String ON_DEMAND = "on-demand";
  private static final Metadata.Key<String> PROGRESS_KEY =
      Metadata.Key.of("ecstream-progress", Metadata.ASCII_STRING_MARSHALLER);
  private static final String REPORT = "report";

  private HeartbeatHeader() {}

  public static Metadata createOnDemandHeaders() {
    Metadata headers = new Metadata();
    headers.put(KEY, ON_DEMAND);
    return headers;
  }

  /** Returns the headers for both heartbeats on demand and STATUS_RECEIVING. */
  public static Metadata createProgressHeaders() {
    Metadata headers = createOnDemandHeaders();
    headers.put(PROGRESS_KEY, REPORT);
    return headers;
  }

  public static boolean acceptsProgress(Metadata headers) {
    return REPORT.equals(headers.get(PROGRESS_KEY));
  }

  public static boolean isOnDemand(Metadata headers) {
    return ON_DEMAND.equals(headers.get(KEY));
  }
}
