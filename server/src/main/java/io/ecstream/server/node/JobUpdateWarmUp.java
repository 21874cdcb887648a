package io.ecstream.server.node;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.JobCodec;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Proposal;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Applies job updates to a temporary state. Otherwise a node's first one pauses the output while
 * classes load (journal/job-updates.md).
 */
final class JobUpdateWarmUp {
  private static final int ROUND_COUNT = 3;
  private static final int FEATURE_COUNT = 40;

  private JobUpdateWarmUp() {}

  static void warmUpJobUpdates() {
    MetadataState state = new MetadataState();
    JobCatalog jobs = new JobCatalog(createJob(0), () -> state);
    Model model = jobs.getLearner(0).createInitialModel();
    for (int epoch = 1; epoch <= ROUND_COUNT; epoch++) {
      state.applyProposal(createProposal(epoch).toByteString());
      Job previous = jobs.getLearner(epoch - 1).getJob();
      model = jobs.getLearner(epoch).convertModel(model, previous, epoch);
      int batchBytes = previous.getBatchEventLimit() * FEATURE_COUNT * Double.BYTES;
      jobs.getMapping(0, epoch).mapRows(ByteBuffer.allocate(batchBytes));
    }
  }

  private static Proposal createProposal(int epoch) {
    ChangeModel.Builder change =
        ChangeModel.newBuilder()
            .setToken(epoch)
            .setValidatedJobEpoch(epoch - 1)
            .setChange(OrderedBatch.newBuilder().setChangeKind(ChangeKind.CHANGE_KIND_JOB_UPDATE))
            .setJob(JobCodec.encodeJob(createJob(epoch), epoch));
    MetadataLimits.Builder limits =
        MetadataLimits.newBuilder()
            .setMaxBatchesAtImport(ROUND_COUNT)
            .setMaxBacklogBytesAtImport(Long.MAX_VALUE)
            .setMaxJobBytes(Long.MAX_VALUE);
    return Proposal.newBuilder()
        .setCommandList(
            CommandList.newBuilder()
                .setSequence(epoch - 1)
                .setLimits(limits)
                .addCommands(Command.newBuilder().setChangeModel(change)))
        .build();
  }

  private static Job createJob(int epoch) {
    return Job.withDefaults(
        IntStream.range(epoch, epoch + FEATURE_COUNT)
            .mapToObj(index -> new Feature("x" + index, epoch / 3.0, 1 + epoch / 7.0))
            .toList());
  }
}
