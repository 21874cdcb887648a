package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * Identifies the results that the topic has at a {@link PositionRecord}. It is stored as headers.
 *
 * @param token the subscriber's history token, which names at least those results, or empty
 * @param endOffsets a sample of the {@link TruncationMonitor}, or empty
 * @param isReconciling a reconciliation wrote the record, and the topic may have later results
 */
record PositionHistory(String token, ByteString endOffsets, boolean isReconciling) {
  static final PositionHistory UNKNOWN = new PositionHistory("", ByteString.EMPTY, false);

  private static final String TOKEN_HEADER = "ecstream.history";
  private static final String END_OFFSETS_HEADER = "ecstream.end-offsets";
  private static final String RECONCILING_HEADER = "ecstream.reconciling";

  static PositionHistory decodeHeaders(Headers headers) {
    Header endOffsets = headers.lastHeader(END_OFFSETS_HEADER);
    return new PositionHistory(
        Objects.requireNonNullElse(PositionOwner.findHeader(headers, TOKEN_HEADER), ""),
        endOffsets == null ? ByteString.EMPTY : ByteString.copyFrom(endOffsets.value()),
        headers.lastHeader(RECONCILING_HEADER) != null);
  }

  List<Header> encodeHeaders() {
    List<Header> headers = new ArrayList<>();
    headers.add(PositionOwner.createHeader(TOKEN_HEADER, token));
    headers.add(new RecordHeader(END_OFFSETS_HEADER, endOffsets.toByteArray()));
    if (isReconciling) {
      headers.add(PositionOwner.createHeader(RECONCILING_HEADER, "true"));
    }
    return headers;
  }
}
