package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.server.wire.ImportReceipt;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Orders or refuses model imports, and gives a repeated call the outcome of the first one. */
final class ModelImports {
  private static final int RECEIPT_COUNT = 16;
  private static final int REFUSED_TOKEN_COUNT = 1024;

  private final BatchOrder order;
  private final List<ImportReceipt> receipts;

  /** Keeps a delayed attempt from applying an import that its client has reported as refused. */
  private final List<Long> refusedTokens;

  ModelImports(MetadataSnapshot snapshot, BatchOrder order) {
    this.order = order;
    receipts = new ArrayList<>(snapshot.getImportReceiptsList());
    refusedTokens = new ArrayList<>(snapshot.getRefusedImportTokensList());
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllImportReceipts(receipts).addAllRefusedImportTokens(refusedTokens);
  }

  Outcome importModel(ImportModelRequest request, long backlogBytes, MetadataLimits limits) {
    long token = request.getImportToken();
    for (ImportReceipt receipt : receipts) {
      if (receipt.getImportToken() == token) {
        return new Outcome.Answered(receipt.getResponse());
      }
    }
    if (refusedTokens.contains(token)) {
      return createRefusal("an earlier attempt with this import_token exceeded a limit");
    }
    Optional<String> refusalReason = findRefusalReason(request, backlogBytes, limits);
    if (refusalReason.isPresent()) {
      appendEvictingOldest(refusedTokens, token, REFUSED_TOKEN_COUNT);
      return createRefusal(refusalReason.get());
    }
    OrderedBatch batch =
        order.appendBatch(OrderedBatch.newBuilder().setImportedModel(request.getCoefficients()));
    ImportModelResponse response =
        ImportModelResponse.newBuilder()
            .setBatch(batch.getBatch())
            .setFirstOffset(batch.getFirstOffset())
            .build();
    appendEvictingOldest(
        receipts,
        ImportReceipt.newBuilder().setImportToken(token).setResponse(response).build(),
        RECEIPT_COUNT);
    return new Outcome.Answered(response);
  }

  private Optional<String> findRefusalReason(
      ImportModelRequest request, long backlogBytes, MetadataLimits limits) {
    if (order.getImportBytes() + request.getCoefficients().getSerializedSize()
        > limits.getMaxImportBytes()) {
      return Optional.of(
          "retained model imports would exceed " + limits.getMaxImportBytes() + " bytes");
    }
    if (order.getRetainedCount() >= limits.getMaxBatchesAtImport()) {
      return Optional.of(order.getRetainedCount() + " micro-batches and imports are retained");
    }
    if (backlogBytes + BacklogCharge.computeRecordCharge(0) > limits.getMaxBacklogBytesAtImport()) {
      return Optional.of("backlog.max_bytes is reached");
    }
    return Optional.empty();
  }

  private static Outcome createRefusal(String reason) {
    return LimitSets.createRefusal(
        "the model was not imported: %s; check that the processors, both sinks and the subscribers are running, then import it again"
            .formatted(reason));
  }

  private static <T> void appendEvictingOldest(List<T> elements, T element, int maxCount) {
    elements.add(element);
    if (elements.size() > maxCount) {
      elements.removeFirst();
    }
  }
}
