package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientException;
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
 * @param isReconciling a reconciliation wrote the record, and the topic may have later results
 */
record PositionHistory(String token, TopicSample sample, boolean isReconciling) {
  static final PositionHistory UNKNOWN = new PositionHistory("", TopicSample.EMPTY, false);

  private static final String TOKEN_HEADER = "ecstream.history";
  private static final String END_OFFSETS_HEADER = "ecstream.end-offsets";
  private static final String STABLE_OFFSETS_HEADER = "ecstream.stable-offsets";
  private static final String RECONCILING_HEADER = "ecstream.reconciling";

  static PositionHistory decodeHeaders(Headers headers) {
    return new PositionHistory(
        Objects.requireNonNullElse(PositionOwner.findHeader(headers, TOKEN_HEADER), ""),
        new TopicSample(
            readHeader(headers, END_OFFSETS_HEADER), readHeader(headers, STABLE_OFFSETS_HEADER)),
        headers.lastHeader(RECONCILING_HEADER) != null);
  }

  /** Returns whether {@code failure} shows that a restore has discarded a token's results. */
  static boolean isTokenRejection(ClientException failure) {
    return String.valueOf(failure.getMessage()).contains("history_token");
  }

  List<Header> encodeHeaders() {
    List<Header> headers = new ArrayList<>();
    headers.add(PositionOwner.createHeader(TOKEN_HEADER, token));
    headers.add(new RecordHeader(END_OFFSETS_HEADER, sample.endOffsets().toByteArray()));
    headers.add(new RecordHeader(STABLE_OFFSETS_HEADER, sample.stableOffsets().toByteArray()));
    if (isReconciling) {
      headers.add(PositionOwner.createHeader(RECONCILING_HEADER, "true"));
    }
    return headers;
  }

  private static ByteString readHeader(Headers headers, String key) {
    Header header = headers.lastHeader(key);
    return header == null ? ByteString.EMPTY : ByteString.copyFrom(header.value());
  }
}
