package io.ecstream.server.dispatch;

import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.dispatch.DispatchEncoder.LoadedBatch;
import io.ecstream.server.metadata.order.EarlyBindings;
import io.ecstream.server.payload.HashedRows;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Trainer;
import io.ecstream.server.wire.TrainingAssignment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends each sink its part of a dispatch: the manifests, the labelled rows, or both. Thread-safe.
 */
final class ManifestSender {
  /** Sinks with equal parts get the same message. */
  private record Part(boolean hasEvents, boolean hasRows, boolean hasAssignment) {}

  private final Network network;

  ManifestSender(Network network) {
    this.network = network;
  }

  void sendMissingBatches(List<Long> batches, List<String> sinkIds) {
    Manifests.Builder manifests = Manifests.newBuilder().addAllMissingBatches(batches);
    NodeMessage message = NodeMessage.newBuilder().setManifests(manifests).build();
    sinkIds.forEach(sinkId -> network.send(sinkId, message));
  }

  void sendManifests(Dispatch dispatch, List<LoadedBatch> batches) {
    Map<Long, PackedRows> rowsByBatch = new LinkedHashMap<>();
    for (LoadedBatch batch : batches) {
      if (dispatch.trainer() == Trainer.TRAINER_SINK && batch.entry().getLabelledCount() > 0) {
        rowsByBatch.put(batch.entry().getBatch(), batch.rows().packLabelledRows());
      }
    }
    DispatchSinks sinks = dispatch.sinks();
    List<String> rowRecipientIds = rowsByBatch.isEmpty() ? List.of() : sinks.rowRecipientIds();
    boolean hasFollowers = !sinks.listFollowerIds().isEmpty();
    Map<Part, NodeMessage> messages = new HashMap<>();
    // The rows go first, because the update chain is serial.
    for (String sinkId :
        Stream.concat(rowRecipientIds.stream(), sinks.decoderIds().stream()).distinct().toList()) {
      boolean hasRows = rowRecipientIds.contains(sinkId);
      boolean isDecoder = sinks.decoderIds().contains(sinkId);
      // A decoder sends the versions without an assignment.
      boolean hasAssignment =
          hasRows && sinks.trainerIds().contains(sinkId) && (hasFollowers || !isDecoder);
      Part part = new Part(isDecoder, hasRows, hasAssignment);
      network.send(
          sinkId,
          messages.computeIfAbsent(part, _ -> createMessage(dispatch, batches, rowsByBatch, part)));
    }
  }

  private static NodeMessage createMessage(
      Dispatch dispatch, List<LoadedBatch> batches, Map<Long, PackedRows> rowsByBatch, Part part) {
    Manifests.Builder manifests =
        Manifests.newBuilder().setDispatchId(dispatch.id()).setTrainer(dispatch.trainer());
    if (dispatch.isEarly()) {
      manifests.setEarlyBinding(EarlyBindings.createBinding(dispatch.entries()));
    }
    if (part.hasEvents()) {
      manifests.addAllProcessorIds(dispatch.processorIds());
    }
    if (part.hasAssignment()) {
      manifests.setTraining(
          TrainingAssignment.newBuilder()
              .setFirstBatch(dispatch.getFirstBatch())
              .setEndBatch(dispatch.getEndBatch())
              .addAllFollowerIds(dispatch.sinks().listFollowerIds()));
    }
    for (LoadedBatch batch : batches) {
      Manifest.Builder manifest = Manifest.newBuilder().setBatch(batch.entry().getBatch());
      PackedRows rows = part.hasRows() ? rowsByBatch.get(batch.entry().getBatch()) : null;
      if (rows != null) {
        manifest.setTrainingRows(rows);
      }
      if (part.hasEvents()) {
        manifest.setEvents(
            HashedRows.addHashedColumns(
                copyColumns(batch.resultColumns()), batch.rows(), dispatch.learner()));
      }
      if (rows != null || part.hasEvents()) {
        manifests.addManifests(manifest);
      }
    }
    return NodeMessage.newBuilder().setManifests(manifests).build();
  }

  /**
   * The columns are views of a payload that is many times as large. A send queue is bounded by
   * serialized bytes, so a message that waits for a slow sink must not retain that payload.
   */
  private static PackedEvents copyColumns(PackedEvents columns) {
    return Protobufs.parseMessage(PackedEvents.parser(), columns.toByteString());
  }
}
