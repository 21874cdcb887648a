package io.ecstream.server.results;

import com.google.protobuf.MessageLite;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ResultShipment;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checksums of the results that one node sends to another. */
public final class ResultChecksums {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultChecksums.class);

  private ResultChecksums() {}

  public static ResultShipment addChecksum(ResultShipment shipment) {
    ResultShipment.Builder builder = shipment.toBuilder().clearChecksum();
    return builder.setChecksum(computeChecksum(builder.build())).build();
  }

  public static FetchedResults addChecksum(FetchedResults fetched) {
    FetchedResults.Builder builder = fetched.toBuilder().clearChecksum();
    return builder.setChecksum(computeChecksum(builder.build())).build();
  }

  /** Logs an error and returns false if {@code message} has results with a wrong checksum. */
  public static boolean verifyMessage(String senderId, NodeMessage message) {
    if (isCorrupted(message)) {
      LOGGER.error(
          "Discarding results from {}: checksum mismatch; check the memory and network of both hosts",
          senderId);
      return false;
    }
    return true;
  }

  private static boolean isCorrupted(NodeMessage message) {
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
