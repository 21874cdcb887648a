package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProducerDescription;

/** The conventions for the producer ids of {@code ecstream produce} that the sources also use. */
public final class CsvProducers {
  /** The prefix of every producer id that {@code produce} derives. */
  public static final String ID_PREFIX = "csv-";

  /** The id whose nonempty cursor means that the cluster has inputs that release 0.2.0 sent. */
  public static final String LEGACY_MARKER_ID = ID_PREFIX + "0.2.0-inputs";

  public static final ByteString LEGACY_MARKER_CURSOR = ByteString.copyFrom(new byte[] {8});

  private static final int VERSION_1_CURSOR_BYTES = 41;

  private CsvProducers() {}

  /** Returns whether {@code producer} has the only cursor format that release 0.2.0 reads. */
  public static boolean hasVersion1Cursor(ProducerDescription producer) {
    return producer.getCursorBytes() == VERSION_1_CURSOR_BYTES;
  }
}
