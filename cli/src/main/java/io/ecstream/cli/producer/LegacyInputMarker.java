package io.ecstream.cli.producer;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.protocol.CsvProducers;
import io.ecstream.protocol.v1.ProducerDescription;

/**
 * A producer id whose nonempty cursor records that the cluster has inputs that release 0.2.0 sent.
 *
 * <p>Their ids hash every feature of the first job, so {@code produce} cannot recognize such an
 * input once it lacks one. While the marker is unused, the sources report its cursor as set if such
 * an input exists.
 */
public final class LegacyInputMarker {
  public static final String CSV_ID_PREFIX = CsvProducers.ID_PREFIX;
  public static final String PRODUCER_ID = CsvProducers.LEGACY_MARKER_ID;

  private LegacyInputMarker() {}

  /** Sets the marker if such an input exists, unless the user has deleted the marker. */
  public static void commitIfNeeded(AdminClient admin, ClientConfig config)
      throws InterruptedException {
    if (admin.listProducers(CSV_ID_PREFIX).getProducersList().stream()
        .noneMatch(CsvProducers::hasVersion1Cursor)) {
      return;
    }
    ProducerDescription marker = admin.describeProducer(PRODUCER_ID);
    if (marker.getState() != ProducerDescription.State.STATE_DELETED
        && marker.getCursorBytes() == 0) {
      try (Producer producer = Producer.open(config, PRODUCER_ID)) {
        producer.commitCursor(CsvProducers.LEGACY_MARKER_CURSOR);
      }
    }
  }
}
