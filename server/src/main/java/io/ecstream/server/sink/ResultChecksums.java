package io.ecstream.server.sink;

import com.google.protobuf.MessageLite;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ResultShipment;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** The checksums of the results that one sink sends to the other. */
final class ResultChecksums {
  private ResultChecksums() {}

  static ResultShipment addChecksum(ResultShipment shipment) {
    ResultShipment.Builder builder = shipment.toBuilder().clearChecksum();
    return builder.setChecksum(computeChecksum(builder.build())).build();
  }

  static FetchedResults addChecksum(FetchedResults fetched) {
    FetchedResults.Builder builder = fetched.toBuilder().clearChecksum();
    return builder.setChecksum(computeChecksum(builder.build())).build();
  }

  /** Returns whether {@code message} has results that do not match their checksum. */
  static boolean isCorrupted(NodeMessage message) {
    ResultShipment shipment = message.getResultShipment();
    FetchedResults fetched = message.getFetchedResults();
    return switch (message.getKindCase()) {
      case RESULT_SHIPMENT -> addChecksum(shipment).getChecksum() != shipment.getChecksum();
      case FETCHED_RESULTS -> addChecksum(fetched).getChecksum() != fetched.getChecksum();
      default -> false;
    };
  }

  private static int computeChecksum(MessageLite message) {
    CRC32C checksum = new CRC32C();
    try {
      message.writeTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) checksum.getValue();
  }
}
