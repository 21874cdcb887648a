package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.kafka.sharing.GroupId;
import io.grpc.Status;
import java.security.SecureRandom;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * A producer id that one reconciliation creates in its cluster, and names in its records in the
 * {@link PositionTopic}. A restored cluster has that id only if its backup followed the
 * reconciliation. A history token cannot show that: it names only results, which two histories
 * share until the first new event.
 */
record ReconciliationMarker(String producerId) {
  private static final String HEADER = "ecstream.reconciliation";

  /** The cursor consists of its format version. */
  private static final ByteString CURSOR = ByteString.copyFrom(new byte[] {24});

  /** Commits a new marker to {@code cluster}. */
  static ReconciliationMarker commitMarker(ClientConfig cluster, String topic)
      throws InterruptedException {
    String producerId =
        new GroupId("kafka-export-" + topic, new SecureRandom().nextLong())
            .createProducerId("reconciled");
    try (Producer producer = Producer.open(cluster, producerId)) {
      producer.commitCursor(CURSOR);
    }
    return new ReconciliationMarker(producerId);
  }

  /** Returns whether {@code recordHeaders} name a marker that {@code cluster} lacks. */
  static boolean isDiscarded(ClientConfig cluster, Headers recordHeaders)
      throws InterruptedException {
    String producerId = PositionOwner.findHeader(recordHeaders, HEADER);
    if (producerId == null) {
      return false;
    }
    try (ProducerInspector inspector = new ProducerInspector(cluster)) {
      return inspector.fetchState(producerId).cursor().isEmpty();
    } catch (ClientException e) {
      if (Status.fromThrowable(e).getCode() != Status.Code.NOT_FOUND) {
        throw e;
      }
      return false; // The id was deleted, so it has existed in this history.
    }
  }

  List<Header> encodeHeaders() {
    return List.of(PositionOwner.createHeader(HEADER, producerId));
  }
}
