package io.ecstream.kafka.importer;

import io.ecstream.client.PreparedRequest;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.loss.RecordFingerprint;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * An advance of the import's position.
 *
 * @param request the events of the offsets that the step passes, or null if they hold none
 * @param nextOffsets the new position of each partition that the step concerns
 * @param lastRecords the last record of each partition of which the step passes one
 * @param skippedRecords the invalid records that the step passes
 * @param failure ends the import after this step
 */
record ImportStep(
    @Nullable PreparedRequest request,
    Map<Integer, OffsetAndMetadata> nextOffsets,
    Map<Integer, RecordFingerprint> lastRecords,
    List<DeadLetters.Letter> skippedRecords,
    @Nullable KafkaException failure) {

  static ImportStep createAdvance(int partition, OffsetAndMetadata nextOffset) {
    return new ImportStep(null, Map.of(partition, nextOffset), Map.of(), List.of(), null);
  }

  /** Returns a step that passes no record, and stores the one that precedes the position. */
  static ImportStep createFingerprint(int partition, RecordFingerprint lastRecord) {
    return new ImportStep(null, Map.of(), Map.of(partition, lastRecord), List.of(), null);
  }

  static ImportStep createFailure(KafkaException failure) {
    return new ImportStep(null, Map.of(), Map.of(), List.of(), failure);
  }
}
