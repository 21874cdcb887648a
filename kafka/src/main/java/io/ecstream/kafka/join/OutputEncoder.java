package io.ecstream.kafka.join;

import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.JoinJson;
import io.ecstream.protocol.InvalidEventException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a labelled event, and decodes it as its import will. The job can have changed since the
 * join read the event.
 */
final class OutputEncoder {
  private final JoinJson json;
  private final EventDecoder decoder;
  private final EventDecoder featurelessDecoder;

  OutputEncoder(EventFormat format) {
    this.json = new JoinJson(format.names().getJob(), format);
    this.decoder = new EventDecoder(format, _ -> {});
    this.featurelessDecoder =
        new EventDecoder(
            new EventFormat(format.names(), format.allowsAbsentFeatures(), true), _ -> {});
  }

  /**
   * Returns null if an import refuses the record only because it has no feature value.
   *
   * @throws InvalidEventException if an import refuses it for another reason
   */
  byte @Nullable [] encodeEvent(byte[] key, byte[] event, double label, double servedPrediction) {
    byte[] value = json.addLabel(event, label, servedPrediction);
    try {
      decoder.decodeEvent(key, value);
      return value;
    } catch (InvalidEventException _) {
      featurelessDecoder.decodeEvent(key, value);
      return null;
    }
  }
}
