package io.ecstream.server.consensus;

import io.ecstream.server.wire.RaftStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives a starting controller's {@link AdmissionFloor} from reports made after its start. No
 * controller can tell an old copy of its disk from a current one, so every start needs a floor.
 *
 * <p>The floor is the highest term and log position of the reporting controllers. It is valid if
 *
 * <ul>
 *   <li>all controllers report, because each committed entry is on a disk other than this one; or
 *   <li>a majority reports and every source and sink is a witness, because an entry that none of
 *       them has seen has had no effect.
 * </ul>
 *
 * In both cases the most up-to-date log must have as many entries as any witness has seen.
 */
final class AdmissionRule {
  /** How long a controller may be silent before the witnesses stand in for it. */
  static final long SILENCE_TIMEOUT_NANOS = 500_000_000;

  private record Report(RaftStatus status, long receivedNanos) {}

  private final String nodeId;
  private final List<String> controllerIds;
  private final List<String> witnessIds;
  private final long startNanos;
  private final Map<String, Report> reports = new HashMap<>();
  private final Map<String, Long> witnessedCounts = new HashMap<>();
  private @Nullable AdmissionFloor floor;

  AdmissionRule(
      String nodeId, List<String> controllerIds, List<String> witnessIds, long startNanos) {
    this.nodeId = nodeId;
    this.controllerIds = controllerIds;
    this.witnessIds = witnessIds;
    this.startNanos = startNanos;
  }

  void recordWitness(String witnessId, long appliedCount) {
    witnessedCounts.merge(witnessId, appliedCount, Math::max);
  }

  /** Records the status of any controller, this one included, and evaluates the rule. */
  void recordStatus(String controllerId, RaftStatus status, long nowNanos) {
    reports.put(controllerId, new Report(status, nowNanos));
    reports.values().removeIf(report -> nowNanos - report.receivedNanos() > SILENCE_TIMEOUT_NANOS);
    if (!hasEnoughReports(nowNanos)) {
      return;
    }
    List<RaftStatus> statuses = reports.values().stream().map(Report::status).toList();
    RaftStatus best = statuses.stream().max(Comparator.comparing(AdmissionRule::getPosition)).get();
    // Every floor stays valid, so keep the lowest: the only log at a higher one may be gone.
    if (best.getEntryCount() >= getWitnessedCount()
        && (floor == null || !getPosition(best).isAtLeast(floor.position()))) {
      long term = statuses.stream().mapToLong(RaftStatus::getCurrentTerm).max().orElseThrow();
      floor = new AdmissionFloor(term, getPosition(best));
    }
  }

  Optional<AdmissionFloor> getFloor() {
    return Optional.ofNullable(floor);
  }

  /** Returns whether this controller's own log has reached the floor. */
  boolean isCaughtUp() {
    Report own = reports.get(nodeId);
    return floor != null && own != null && getPosition(own.status()).isAtLeast(floor.position());
  }

  /** Tells the operator what the controller waits for. */
  String describeWait() {
    if (floor != null) {
      return "its log is behind %s; it waits for a leader".formatted(floor.position());
    }
    List<String> silentIds = controllerIds.stream().filter(id -> !reports.containsKey(id)).toList();
    return silentIds.isEmpty()
        ? "no controller has the %d entries that sources and sinks have seen; restore a newer data_directory"
            .formatted(getWitnessedCount())
        : "%s do not answer; start them, with an empty data_directory if theirs is lost"
            .formatted(silentIds);
  }

  private boolean hasEnoughReports(long nowNanos) {
    return reports.size() == controllerIds.size()
        || (reports.containsKey(nodeId)
            && reports.size() > controllerIds.size() / 2
            && nowNanos - startNanos > SILENCE_TIMEOUT_NANOS
            && witnessedCounts.keySet().containsAll(witnessIds));
  }

  private long getWitnessedCount() {
    return witnessedCounts.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  private static LogPosition getPosition(RaftStatus status) {
    return new LogPosition(status.getLastTerm(), status.getLastIndex());
  }
}
