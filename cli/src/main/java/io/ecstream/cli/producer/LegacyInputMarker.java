package io.ecstream.cli.producer;

import com.google.protobuf.ByteString;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.protocol.v1.ProducerDescription;

/**
 * A producer id whose nonempty cursor records that the cluster has inputs that release 0.2.0 sent.
 *
 * <p>Their ids hash every feature of the first job, so {@code produce} cannot recognize such an
 * input once it lacks one. {@code job update} sets the marker, because the {@code client}
 * certificate does not let {@code produce} list producer ids.
 */
public final class LegacyInputMarker {
  /** The prefix of every producer id that {@code produce} derives. */
  public static final String CSV_ID_PREFIX = "csv-";

  public static final String PRODUCER_ID = CSV_ID_PREFIX + "0.2.0-inputs";

  private static final int VERSION_1_CURSOR_BYTES = 41;
  private static final ByteString FORMAT_VERSION = ByteString.copyFrom(new byte[] {8});

  private LegacyInputMarker() {}

  /**
   * Sets the marker if such an input exists, unless the user has deleted the marker. Returns
   * whether one exists.
   */
  public static boolean commitIfNeeded(AdminClient admin, ClientConfig config)
      throws InterruptedException {
    boolean hasLegacyInput =
        admin.listProducers(CSV_ID_PREFIX).getProducersList().stream()
            .anyMatch(producer -> producer.getCursorBytes() == VERSION_1_CURSOR_BYTES);
    if (!hasLegacyInput) {
      return false;
    }
    ProducerDescription marker = admin.describeProducer(PRODUCER_ID);
    if (marker.getState() != ProducerDescription.State.STATE_DELETED
        && marker.getCursorBytes() == 0) {
      try (Producer producer = Producer.open(config, PRODUCER_ID)) {
        producer.commitCursor(FORMAT_VERSION);
      }
    }
    return true;
  }
}
