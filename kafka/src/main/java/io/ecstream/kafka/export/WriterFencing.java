package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.sharing.Assignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaFuture;

/**
 * Gives each shard of an export at most one writer that can commit.
 *
 * <p>Writer r of n has its own transactional id, and one transaction for all its shards. It
 * initializes that id, fences the ids of every other n, and only then reads the position. So of two
 * writers with different n, at least one is fenced, and the other reads a final position.
 *
 * <p>The writer limit in the position is the greatest n that may be in use, and no id above it is
 * fenced. Only a sole writer changes it. With a limit of 1, the export thus uses the one id and the
 * one key of release 0.2.0.
 */
record WriterFencing(ExportServices services) {
  private static final Duration LIMIT_POLL_INTERVAL = Duration.ofMillis(10);

  interface LimitUpdate {
    /** Commits a writer limit of at least {@code writerCount} as a sole writer, and returns it. */
    int raiseLimit(int writerCount) throws InterruptedException;
  }

  /**
   * Returns the position, which is final for the shards of {@code writer}. No fenced writer has an
   * open transaction then.
   */
  ExportPosition acquireShards(TransactionWriter writer, LimitUpdate limitUpdate)
      throws InterruptedException {
    Assignment share = writer.getShare();
    PositionReader reader = services.positionReader();
    writer.fenceEarlierWriters();
    while (true) {
      // A dead writer's open transaction would block readFinalPosition until it is fenced.
      int writerLimit = reader.readStablePosition().getWriterLimit();
      if (writerLimit < share.memberCount()) {
        if (share.rank() > 0) {
          Thread.sleep(LIMIT_POLL_INTERVAL);
          continue;
        }
        writerLimit = limitUpdate.raiseLimit(share.memberCount());
      }
      TransactionRepair repair =
          new TransactionRepair(
              services, writer, fenceOtherWriters(share.memberCount(), writerLimit));
      repair.repairPositionTopic();
      ExportPosition position = reader.readVerifiedPosition(writer);
      if (position.getWriterLimit() == writerLimit) {
        repair.repairResultTopic();
        return position;
      }
    }
  }

  /** Returns the shares of the fenced writers. */
  private List<Assignment> fenceOtherWriters(int ownWriterCount, int writerLimit)
      throws InterruptedException {
    List<Assignment> shares = new ArrayList<>();
    for (int writerCount = 1; writerCount <= writerLimit; writerCount++) {
      for (int rank = 0; rank < writerCount && writerCount != ownWriterCount; rank++) {
        shares.add(new Assignment(rank, writerCount));
      }
    }
    // Within one call, Kafka's client waits for its exponential retry backoff after each id.
    List<KafkaFuture<Void>> requests =
        shares.stream()
            .map(services.positionTopic()::getTransactionalId)
            .map(id -> services.admin().fenceProducers(List.of(id)).all())
            .toList();
    for (KafkaFuture<Void> request : requests) {
      KafkaClients.awaitResult(request);
    }
    return shares;
  }
}
