package io.ecstream.protocol;

import io.grpc.Metadata;

/**
 * The request header with which a Produce call accepts heartbeats on demand. Without it, as from
 * the clients of 0.4.0 and earlier, a call gets one every 20 ms.
 */
public final class HeartbeatHeader {
  private static final Metadata.Key<String> KEY =
      Metadata.Key.of("ecstream-heartbeats", Metadata.ASCII_STRING_MARSHALLER);
  private static final String ON_DEMAND = "on-demand";

  private HeartbeatHeader() {}

  public static Metadata createOnDemandHeaders() {
    Metadata headers = new Metadata();
    headers.put(KEY, ON_DEMAND);
    return headers;
  }

  public static boolean isOnDemand(Metadata headers) {
    return ON_DEMAND.equals(headers.get(KEY));
  }
}
