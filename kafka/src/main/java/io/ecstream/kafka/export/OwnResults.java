package io.ecstream.kafka.export;

import io.ecstream.kafka.export.ExportOptions.ResultOrigin;
import io.ecstream.kafka.format.ResultJson;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Determines which records of a reconciled topic and of its position topic are results of the
 * export's cluster. Only the user knows that for a record without {@link
 * PositionOwner#CLUSTER_HEADER}.
 *
 * @param firstOffset the first result that the reconciliation compares
 * @param unmarkedResults null if the user has not stated it
 */
record OwnResults(PositionOwner owner, long firstOffset, @Nullable ResultOrigin unmarkedResults) {
  /** Throws for an unmarked record of unknown origin that the reconciliation would compare. */
  boolean includesRecord(ConsumerRecord<byte[], byte[]> record) {
    return ResultJson.isResult(record.value())
        && owner.isOwnResult(record.headers()).orElseGet(() -> includesUnmarkedRecord(record));
  }

  /** Returns a sentence for the refusal of results that match no event, or an empty text. */
  String describeUnmarkedRisk() {
    return unmarkedResults == ResultOrigin.OWN
        ? ". If another cluster may have scored any of them, pass --unmarked-results foreign instead, since 'own' could then omit results"
        : "";
  }

  private boolean includesUnmarkedRecord(ConsumerRecord<byte[], byte[]> record) {
    if (unmarkedResults == null && ResultJson.decodeOffset(record.value()) >= firstOffset) {
      throw new IllegalArgumentException(
          "topic '%s', partition %d, offset %d has no header '%s', so it is unknown which cluster scored that result, and --reconcile has written nothing. Pass --unmarked-results own if cluster %s scored all such results, or --unmarked-results foreign if another cluster may have scored any; that can repeat results, but omits none"
              .formatted(
                  record.topic(),
                  record.partition(),
                  record.offset(),
                  PositionOwner.CLUSTER_HEADER,
                  owner.clusterId()));
    }
    return unmarkedResults == ResultOrigin.OWN;
  }
}
