package io.ecstream.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * Identifies the results that the topic has at a {@link PositionRecord}. It is stored as headers.
 *
 * @param token the subscriber's history token, which names at least those results, or empty
 * @param isReconciling a reconciliation wrote the record, and the topic may have later results
 */
record PositionHistory(String token, boolean isReconciling) {
  static final PositionHistory UNKNOWN = new PositionHistory("", false);

  private static final String TOKEN_HEADER = "ecstream.history";
  private static final String RECONCILING_HEADER = "ecstream.reconciling";

  static PositionHistory decodeHeaders(Headers headers) {
    return new PositionHistory(
        Objects.requireNonNullElse(PositionOwner.findHeader(headers, TOKEN_HEADER), ""),
        headers.lastHeader(RECONCILING_HEADER) != null);
  }

  List<Header> encodeHeaders() {
    List<Header> headers = new ArrayList<>();
    headers.add(PositionOwner.createHeader(TOKEN_HEADER, token));
    if (isReconciling) {
      headers.add(PositionOwner.createHeader(RECONCILING_HEADER, "true"));
    }
    return headers;
  }
}
