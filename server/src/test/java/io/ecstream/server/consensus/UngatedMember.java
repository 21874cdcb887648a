package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A {@link RaftCore} that starts from a controller's disk without the {@link AdmissionRule}. */
final class UngatedMember {
  private static final long STEP_NANOS = 1_000_000;

  private final ControllerGroup group;
  private final String nodeId;
  private final Map<String, UngatedMember> members;
  private final RaftLog log;
  private final RaftCore core;
  private final LogApplier applier;
  private final RecordedEntries entries = new RecordedEntries();

  /** {@code members} has the reachable members, by id. */
  UngatedMember(ControllerGroup group, String nodeId, Map<String, UngatedMember> members)
      throws IOException {
    this.group = group;
    this.nodeId = nodeId;
    this.members = members;
    log = new LogFiles(group.getDisk(nodeId), ControllerGroup.CONFIG.clusterId()).recoverLog();
    applier = new LogApplier(log, entries, ControllerGroup.SNAPSHOT_INTERVAL, group.random);
    core =
        new RaftCore(
            nodeId,
            ControllerGroup.listFollowerIds(nodeId),
            log,
            this::sendMessage,
            members::containsKey,
            _ -> Optional.empty(),
            group.scheduler.getNowNanos());
    core.setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));
    group.scheduler.schedule(STEP_NANOS, this::pollCore);
  }

  List<String> getEntries() {
    return entries.getEntries();
  }

  void submitEntry(String entry) {
    core.submitEntry(ByteString.copyFromUtf8(entry));
  }

  private void pollCore() {
    log.startWrite().ifPresent(_ -> log.finishWrite(true));
    core.poll(group.scheduler.getNowNanos());
    applier.applyEntries(core.getCommitIndex());
    group.scheduler.schedule(STEP_NANOS, this::pollCore);
  }

  private boolean sendMessage(String receiverId, RaftMessage message) {
    UngatedMember receiver = members.get(receiverId);
    if (receiver != null) {
      group.scheduler.schedule(
          STEP_NANOS,
          () -> receiver.core.handleMessage(nodeId, message, group.scheduler.getNowNanos()));
    }
    return receiver != null;
  }
}
