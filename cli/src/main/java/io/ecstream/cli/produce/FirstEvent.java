package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import java.util.HexFormat;
import java.util.List;

/**
 * The first event of an input, which identifies it apart from its label and weight. A row of empty
 * values is none.
 */
record FirstEvent(EventColumns hashedColumns) {
  ByteString computeHash() {
    return hashWithoutLabel(hashedColumns);
  }

  /** Returns the default producer id of an input that starts with this event. */
  String deriveProducerId(String idPrefix) {
    return formatId(idPrefix, computeHash());
  }

  /** Returns the ids that release 0.2.0 may have derived, which include label and weight. */
  List<String> deriveLabelledIds(String idPrefix) {
    return List.of(hashedColumns, replaceLabel(hashedColumns, 0), replaceLabel(hashedColumns, 1))
        .stream()
        .map(event -> formatId(idPrefix, PrefixDigest.hashEvents(event)))
        .toList();
  }

  /** The id depends only on the stream and the event id. */
  String deriveAliasPageId(String idPrefix, int pageIndex) {
    return formatId(idPrefix, hashWithoutLabel(hashedColumns.toBuilder().clearFeatures().build()))
        + "-aliases-"
        + pageIndex;
  }

  /** The hash also omits the sample weight. */
  private static ByteString hashWithoutLabel(EventColumns event) {
    return PrefixDigest.hashEvents(
        replaceLabel(event, Double.NaN).toBuilder().clearSampleWeights().build());
  }

  private static EventColumns replaceLabel(EventColumns event, double label) {
    return event.toBuilder()
        .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(label)))
        .build();
  }

  private static String formatId(String idPrefix, ByteString hash) {
    return idPrefix + HexFormat.of().formatHex(hash.toByteArray());
  }
}
