package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftStatus;
import io.ecstream.server.wire.StatusQuery;
import io.ecstream.server.wire.WitnessReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a starting controller's {@link AdmissionFloor} from reports made after its start. No
 * controller can tell an old copy of its disk from a current one, so every start needs a floor.
 *
 * <p>The floor is the highest term and log position of the reporting controllers. It is valid if
 *
 * <ul>
 *   <li>all controllers report, because each committed entry is on a disk other than this one; or
 *   <li>a majority and every witness report, because no node has received an entry above the
 *       position that it reports; or
 *   <li>a majority with an admitted controller reports, and so do all backups of each missing
 *       witness, because each entry that it received is known to a backup or to every controller.
 * </ul>
 *
 * In all cases the most up-to-date log must have the hash of the highest witnessed position.
 */
final class AdmissionRule {
  /** How long a controller may be unresponsive before the witnesses stand in for it. */
  static final long INACTIVITY_TIMEOUT_NANOS = 500_000_000;

  private record Report(StatusQuery reply, long receivedNanos) {
    LogPosition getPosition() {
      return new LogPosition(reply.getStatus().getLastTerm(), reply.getStatus().getLastIndex());
    }
  }

  private final String nodeId;
  private final List<String> controllerIds;
  private final Map<String, List<String>> backupIds;
  private final long startNanos;
  private final Map<String, Report> reports = new HashMap<>();
  private final Set<String> missingWitnessIds;
  private final Set<String> connectedWitnessIds = new TreeSet<>();
  private HistoryPosition witnessedPosition = HistoryPosition.getDefaultInstance();
  private @Nullable AdmissionFloor floor;
  private boolean isFloorFromWitnesses;

  AdmissionRule(
      String nodeId,
      List<String> controllerIds,
      Map<String, List<String>> backupIds,
      long startNanos) {
    this.nodeId = nodeId;
    this.controllerIds = controllerIds;
    this.backupIds = backupIds;
    this.startNanos = startNanos;
    missingWitnessIds = new TreeSet<>(backupIds.keySet());
  }

  void recordWitness(String witnessId, WitnessReport report, long nowNanos) {
    connectedWitnessIds.add(witnessId);
    if (Histories.POSITION_ORDER.compare(report.getPosition(), witnessedPosition) > 0) {
      witnessedPosition = report.getPosition();
    }
    // Within the timeout, a controller that has not noticed the loss of its quorum can still
    // announce.
    if (report.getIsComplete() && nowNanos - startNanos > INACTIVITY_TIMEOUT_NANOS) {
      missingWitnessIds.remove(witnessId);
    }
  }

  /** Returns whether running witnesses have had time to report entries that two disks have lost. */
  boolean isQueryAllowed(long nowNanos) {
    return connectedWitnessIds.containsAll(backupIds.keySet())
        || nowNanos - startNanos > INACTIVITY_TIMEOUT_NANOS;
  }

  /** Returns a request that summarizes the witnesses' reports so far. */
  StatusQuery.Builder createQuery() {
    return StatusQuery.newBuilder()
        .setWitnessedPosition(witnessedPosition)
        .addAllMissingWitnessIds(missingWitnessIds);
  }

  /** Records the reply of any controller, this one included, and evaluates the rule. */
  void recordReply(String controllerId, StatusQuery reply, long nowNanos) {
    reports.put(controllerId, new Report(reply, nowNanos));
    reports
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > INACTIVITY_TIMEOUT_NANOS);
    Report best = Collections.max(reports.values(), Comparator.comparing(Report::getPosition));
    boolean hasAllControllers = reports.size() == controllerIds.size();
    // Every floor stays valid, so keep the lowest: the only log at a higher one may be gone.
    if ((hasAllControllers
            || (hasMajority() && canOmitWitnesses(best.reply().getMissingWitnessIdsList())))
        && best.reply().getStatus().getHasWitnessedHistory()
        && (floor == null || !best.getPosition().isAtLeast(floor.position()))) {
      long term = streamStatuses().mapToLong(RaftStatus::getCurrentTerm).max().orElseThrow();
      floor = new AdmissionFloor(term, best.getPosition());
      isFloorFromWitnesses = !hasAllControllers;
    }
  }

  /** Returns whether the floor was derived without the status of some controller. */
  boolean isFloorFromWitnesses() {
    return isFloorFromWitnesses;
  }

  Optional<AdmissionFloor> getFloor() {
    return Optional.ofNullable(floor);
  }

  /** Returns whether this controller's own log has reached the floor. */
  boolean isCaughtUp() {
    Report own = reports.get(nodeId);
    return floor != null && own != null && own.getPosition().isAtLeast(floor.position());
  }

  /** Tells the operator what the controller waits for. */
  String describeWait() {
    if (floor != null) {
      return "its log is behind %s; it waits for a leader".formatted(floor.position());
    }
    List<String> unresponsiveIds =
        controllerIds.stream().filter(id -> !reports.containsKey(id)).toList();
    if (unresponsiveIds.isEmpty()) {
      return "no controller has the %d entries that sources and sinks have seen; restore a newer data_directory"
          .formatted(witnessedPosition.getEntryCount());
    }
    String description = "%s do not answer; start them".formatted(unresponsiveIds);
    if (hasMajority() && streamStatuses().noneMatch(RaftStatus::getHasWitnessedHistory)) {
      return "%s with their data_directory, since no other controller has the %d entries that sources and sinks have seen"
          .formatted(description, witnessedPosition.getEntryCount());
    }
    description += ", with an empty data_directory if theirs is lost";
    return hasMajority()
        ? "%s. Sources and sinks cannot substitute, because %s are unreachable or have restarted"
            .formatted(description, missingWitnessIds)
        : description;
  }

  private boolean hasMajority() {
    return reports.containsKey(nodeId) && reports.size() > controllerIds.size() / 2;
  }

  private boolean canOmitWitnesses(List<String> witnessIds) {
    return witnessIds.isEmpty()
        || (streamStatuses().anyMatch(RaftStatus::getIsAdmitted)
            && witnessIds.stream()
                .allMatch(
                    id -> Collections.disjoint(backupIds.getOrDefault(id, List.of()), witnessIds)));
  }

  private Stream<RaftStatus> streamStatuses() {
    return reports.values().stream().map(report -> report.reply().getStatus());
  }
}
