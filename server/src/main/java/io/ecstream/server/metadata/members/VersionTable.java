package io.ecstream.server.metadata.members;

import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.VersionCheck;
import io.ecstream.server.wire.VersionReport;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed {@link ClusterVersion}, and the three steps that raise it.
 *
 * <ol>
 *   <li>A sink opens a {@link VersionCheck}.
 *   <li>Each running controller, source and sink reports the highest version of its build.
 *   <li>The sink finalizes a version, which succeeds only if every one of them has reported it.
 * </ol>
 *
 * <p>A node that is down does not report. A process that starts during the check reports too, and a
 * node's lowest report counts. So the log orders a rollback and a finalization: either the older
 * process makes the finalization fail, or it stops at the entry that finalizes.
 */
public final class VersionTable {
  /** The status of a call whose check another call has ended. */
  public static final Status INTERRUPTED =
      Status.UNAVAILABLE.withDescription(
          "another call has ended the check of the nodes' versions; repeat the call");

  private final MemberTable members;
  private int version;
  private @Nullable VersionCheck check;

  public VersionTable(MetadataSnapshot snapshot, MemberTable members) {
    this.members = members;
    version = snapshot.getDefinition().getFormatVersion();
    check = snapshot.hasVersionCheck() ? snapshot.getVersionCheck() : null;
  }

  /** Call after the definition is written, which stores the version. */
  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.getDefinitionBuilder().setFormatVersion(version);
    if (check != null) {
      snapshot.setVersionCheck(check);
    }
  }

  public int getVersion() {
    return version;
  }

  /** Returns the highest version that is committed or reported, or 0 if no check is open. */
  public int findTargetVersion() {
    return check == null
        ? 0
        : check.getMaxVersionsMap().values().stream().reduce(version, Math::max);
  }

  /** Returns the nodes whose report the open check lacks; none if no check is open. */
  public List<String> listMissingIds() {
    return listRequiredIds().stream().filter(id -> getReportedVersion(id) == 0).toList();
  }

  /** Returns the report of this process, if the open check does not reflect it yet. */
  public Optional<VersionReport> findDueReport(String nodeId) {
    int maxVersion = ClusterVersion.SUPPORTED.max();
    return check == null || check.getMaxVersionsOrDefault(nodeId, Integer.MAX_VALUE) <= maxVersion
        ? Optional.empty()
        : Optional.of(
            VersionReport.newBuilder()
                .setCheckToken(check.getToken())
                .setMaxVersion(maxVersion)
                .build());
  }

  /** Sets the version of a new cluster. */
  public void initializeVersion(int firstVersion) {
    ClusterVersion.requireSupported(firstVersion, "the log");
    version = firstVersion;
  }

  /** Returns whether a process whose build supports up to {@code maxVersion} may open a session. */
  public boolean acceptsSession(int maxVersion) {
    return version < ClusterVersion.V5 || maxVersion >= version;
  }

  /** Up to version 5, every upgrade is a full stop, and its first session raises the version. */
  public void recordSession(String nodeId, int maxVersion) {
    version = Math.max(version, Math.min(maxVersion, ClusterVersion.V5));
    recordMaxVersion(nodeId, maxVersion);
  }

  public Outcome openCheck(VersionCheck opened) {
    check = opened;
    return Outcome.APPLIED;
  }

  public void recordReport(String nodeId, VersionReport report) {
    if (check != null && check.getToken() == report.getCheckToken()) {
      recordMaxVersion(nodeId, report.getMaxVersion());
    }
  }

  /** Ends the check. Stops this node if that commits a version which its build lacks. */
  public Outcome finalizeVersion(int target) {
    int previousVersion = version;
    if (target > version) {
      Optional<Status> refusal = findRefusal(target);
      if (refusal.isPresent()) {
        check = null;
        return new Outcome.Failed(refusal.get());
      }
      ClusterVersion.requireSupported(target, "the log");
      version = target;
    }
    check = null;
    return new Outcome.Answered(
        FinalizeUpgradeResponse.newBuilder()
            .setPreviousVersion(previousVersion)
            .setVersion(version)
            .build());
  }

  private Optional<Status> findRefusal(int target) {
    if (check == null) {
      return Optional.of(INTERRUPTED);
    }
    List<String> problems =
        listRequiredIds().stream()
            .filter(id -> getReportedVersion(id) < target)
            .map(
                id ->
                    getReportedVersion(id) == 0
                        ? id + " does not answer"
                        : "%s supports only up to %d".formatted(id, getReportedVersion(id)))
            .toList();
    return problems.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Status.OUT_OF_RANGE.withDescription(
                "nothing was changed: cluster version %d needs every controller, source and sink to run a release that supports it, but %s"
                    .formatted(target, String.join(", ", problems))));
  }

  private void recordMaxVersion(String nodeId, int maxVersion) {
    if (check != null) {
      int lowest = Math.min(maxVersion, check.getMaxVersionsOrDefault(nodeId, maxVersion));
      check = check.toBuilder().putMaxVersions(nodeId, lowest).build();
    }
  }

  /** Returns 0 without a report. */
  private int getReportedVersion(String nodeId) {
    return check == null ? 0 : check.getMaxVersionsOrDefault(nodeId, 0);
  }

  private List<String> listRequiredIds() {
    return check == null
        ? List.of()
        : Stream.concat(
                check.getControllerIdsList().stream(),
                members.getMembership().getMembersList().stream().map(Member::getId))
            .toList();
  }
}
