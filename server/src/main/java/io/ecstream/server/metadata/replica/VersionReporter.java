package io.ecstream.server.metadata.replica;

import static io.ecstream.server.runtime.Timeouts.PROPOSAL_RETRY_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.VersionReport;
import java.util.Optional;
import java.util.function.Consumer;

/** Proposes this process's answer to an open check of {@code VersionTable}, until it is applied. */
public final class VersionReporter {
  private final String nodeId;
  private final Consumer<ByteString> proposer;
  private final Interval retryInterval = Interval.ofNanos(PROPOSAL_RETRY_INTERVAL_NANOS);

  public VersionReporter(String nodeId, Consumer<ByteString> proposer) {
    this.nodeId = nodeId;
    this.proposer = proposer;
  }

  public void poll(MetadataState state, long nowNanos) {
    Optional<VersionReport> report = state.getVersions().findDueReport(nodeId);
    if (report.isPresent() && retryInterval.tryRestart(nowNanos)) {
      Proposal proposal =
          Proposal.newBuilder().setNodeId(nodeId).setVersionReport(report.get()).build();
      proposer.accept(proposal.toByteString());
    }
  }
}
