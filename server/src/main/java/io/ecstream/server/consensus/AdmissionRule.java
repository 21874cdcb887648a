package io.ecstream.server.consensus;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftStatus;
import io.ecstream.server.wire.StatusQuery;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 *   <li>a majority and every witness report, because no node has received an entry above the
 *       position that it reports; or
 *   <li>a majority with an admitted controller reports, and so do all partners of each missing
 *       witness, because each entry that it received is known to a partner or to every controller;
 *       or
 *   <li>all controllers report, because each committed entry is on a disk other than this one.
 *       Unless the other two are admitted, two disks may be lost or old, so the witnesses must
 *       agree: by their {@link HistoryMarks} or, if two disks are blank, as in the preceding case.
 * </ul>
 *
 * In all cases the most up-to-date log must start with the highest witnessed position. No timeout
 * replaces any of these reports.
 *
 * <p>A controller that the operator has {@linkplain #declareLost declared lost} counts as a blank
 * disk in the third case. Its log may still exist, so the floor then requires a fence. Beside it,
 * an old copy counts as blank too, because the last commits may have been on only those two disks.
 *
 * <p>If no reporting controller has an entry, a floor would create a new cluster. That requires a
 * majority of formatted disks, because unmounted volumes and wrong paths are empty too.
 *
 * <p>The witnesses are those of the latest list in their own reports, or that the most up-to-date
 * log confirms. This controller's disk and file may be too old to tell. A list stays in force until
 * a witness and its partner have applied a later one, and one of those two must report; or until
 * the confirmation of a later one is delivered, and then every log that it could admit has that
 * entry. So no list that is out of force can admit.
 */
final class AdmissionRule {
  /** How long a controller may be unresponsive before the witnesses stand in for it. */
  static final long INACTIVITY_TIMEOUT_NANOS = 500_000_000;

  private record Report(String controllerId, StatusQuery reply, long receivedNanos) {
    LogPosition getPosition() {
      return new LogPosition(reply.getStatus().getLastTerm(), reply.getStatus().getLastIndex());
    }
  }

  private final String nodeId;
  private final List<String> controllerIds;
  private final long startNanos;
  private final Map<String, Report> reports = new HashMap<>();
  private final Set<String> completeWitnessIds = new TreeSet<>();
  private final Map<String, Long> fenceTerms = new HashMap<>();
  private final HistoryMarks marks = new HistoryMarks();
  private WitnessList witnesses;

  /** Only that of the most up-to-date log, since another log may be from a discarded history. */
  private WitnessList confirmedList = WitnessList.getDefaultInstance();

  private HistoryPosition witnessedPosition = HistoryPosition.getDefaultInstance();
  private @Nullable AdmissionFloor floor;
  private boolean isFloorFromWitnesses;
  private boolean isFirstStart;

  /** The controller that is declared lost, and has not reported since. */
  private @Nullable String lostId;

  AdmissionRule(
      String nodeId, List<String> controllerIds, WitnessList initialWitnesses, long startNanos) {
    this.nodeId = nodeId;
    this.controllerIds = controllerIds;
    this.startNanos = startNanos;
    witnesses = initialWitnesses;
  }

  void recordWitness(String witnessId, WitnessReport report, long nowNanos) {
    marks.recordReport(witnessId, report);
    fenceTerms.put(witnessId, report.getFenceTerm());
    if (Histories.POSITION_ORDER.compare(report.getPosition(), witnessedPosition) > 0) {
      witnessedPosition = report.getPosition();
    }
    WitnessList reported = report.getWitnessList();
    if (reported.getEpoch() > witnesses.getEpoch() && reported.getWitnessesCount() > 0) {
      witnesses = reported;
    }
    // Within the timeout, a controller that has not noticed the loss of its quorum can still
    // announce.
    if (report.getIsComplete()
        && reported.getEpoch() <= witnesses.getEpoch()
        && nowNanos - startNanos > INACTIVITY_TIMEOUT_NANOS) {
      completeWitnessIds.add(witnessId);
    }
  }

  /**
   * Counts the disk of the peer {@code controllerId} as blank until that controller reports.
   *
   * @return false, without any effect, if it has a current report
   */
  boolean declareLost(String controllerId) {
    Preconditions.checkArgument(
        controllerIds.contains(controllerId) && !controllerId.equals(nodeId),
        "%s is no peer of %s",
        controllerId,
        nodeId);
    if (reports.containsKey(controllerId)) {
      return false;
    }
    lostId = controllerId;
    return true;
  }

  /** Returns whether running witnesses have had time to report entries that two disks have lost. */
  boolean isQueryAllowed(long nowNanos) {
    return getReporterIds().containsAll(listWitnessIds())
        || nowNanos - startNanos > INACTIVITY_TIMEOUT_NANOS;
  }

  /** Returns a request that summarizes the witnesses' reports so far. */
  StatusQuery.Builder createQuery() {
    return StatusQuery.newBuilder()
        .setWitnessedPosition(witnessedPosition)
        .setWitnessEpoch(getLatestList().getEpoch())
        .putAllHistoryMarks(marks.getMarks())
        .addAllMissingWitnessIds(listMissingWitnessIds());
  }

  /** Records the reply of any controller, this one included, and evaluates the rule. */
  void recordReply(String controllerId, StatusQuery reply, long nowNanos) {
    if (controllerId.equals(lostId)) {
      lostId = null;
    }
    reports.put(controllerId, new Report(controllerId, reply, nowNanos));
    reports
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > INACTIVITY_TIMEOUT_NANOS);
    Report best = findBestReport();
    confirmedList = best.reply().getStatus().getConfirmedList();
    boolean isVerified =
        best.reply().getStatus().getHasWitnessedHistory()
            && !lacksFormattedMajority()
            && ((hasMajority() && canOmitWitnesses(best.reply()))
                || (isEveryDiskKnown() && findObjection(best).isEmpty()));
    isFirstStart = isVerified && hasAllControllers() && best.getPosition().index() == 0;
    // Otherwise a controller that was never admitted would count as a lost disk.
    if (!isVerified || (isFirstStart && countBlankDisks() > 0)) {
      return;
    }
    // Every floor stays valid, so keep the lowest: the only log at a higher one may be gone.
    if (floor == null
        || !best.getPosition().isAtLeast(floor.position())
        || (isFloorFromWitnesses && hasAllControllers())) {
      long term = streamStatuses().mapToLong(RaftStatus::getCurrentTerm).max().orElseThrow();
      floor = new AdmissionFloor(term, best.getPosition());
      isFloorFromWitnesses = !hasAllControllers();
    }
  }

  /** Returns whether all logs are verified to be empty. Each disk then needs a term for a floor. */
  boolean isFirstStart() {
    return isFirstStart;
  }

  boolean hasAdmittedController() {
    return streamStatuses().anyMatch(RaftStatus::getIsAdmitted);
  }

  /** See {@link Consensus#isWaitingForWitnesses}. */
  boolean isWaitingForWitnesses() {
    if (floor != null || !hasAllControllers() || lacksFormattedMajority()) {
      return false;
    }
    Report best = findBestReport();
    return best.reply().getStatus().getHasWitnessedHistory()
        && best.reply().getStatus().getMissingMarkIdsCount() == 0
        && !isSoleLog(best)
        && !hasForeignTerm()
        && Objects.requireNonNull(reports.get(nodeId)).getPosition().equals(best.getPosition());
  }

  /** See {@link Consensus#findRefusal}. */
  Optional<String> findRefusal() {
    if (floor != null || !hasAllControllers() || !lacksFormattedMajority()) {
      return Optional.empty();
    }
    return Optional.of(
        "%s, and %s are not formatted; mount their volumes, or correct their data_directory. Only for a new cluster, stop them and run 'ecstream cluster format'"
            .formatted(Consensus.NO_LOG_REFUSAL, listUnformattedIds()));
  }

  /** Returns the witnesses that have reported. */
  Set<String> getReporterIds() {
    return marks.getMarks().keySet();
  }

  /** Returns whether a later start or else every later delivery involves a witness of the fence. */
  boolean isFenceWitnessed(long term) {
    return isWitnessQuorum(Maps.filterValues(fenceTerms, fence -> fence >= term).keySet());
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
    if (isEveryDiskKnown()) {
      Report best = findBestReport();
      if (streamStatuses().noneMatch(RaftStatus::getHasWitnessedHistory)) {
        return "no controller has the %d entries that sources and sinks have seen; restore a newer data_directory"
            .formatted(witnessedPosition.getEntryCount());
      }
      return best.reply().getStatus().getHasWitnessedHistory()
          ? findRefusal()
              .or(() -> findObjection(best))
              .orElse("it waits for every controller's first write")
          : describeForeignLog(best);
    }
    String description = "%s do not answer; start them".formatted(unresponsiveIds);
    if (hasMajority() && streamStatuses().noneMatch(RaftStatus::getHasWitnessedHistory)) {
      return "%s with their data_directory, since no other controller has the %d entries that sources and sinks have seen"
          .formatted(description, witnessedPosition.getEntryCount());
    }
    description += ", with an empty data_directory if theirs is lost";
    return hasMajority()
        ? "%s, or if its disk is gone and it cannot be started, run 'ecstream cluster declare-lost'. Sources and sinks cannot substitute, because %s are unreachable or have restarted"
            .formatted(description, listMissingWitnessIds())
        : description;
  }

  /** Returns whether no reported log has an entry, and too few disks allow a new cluster. */
  private boolean lacksFormattedMajority() {
    return findBestReport().getPosition().index() == 0
        && reports.size() - listUnformattedIds().size() <= controllerIds.size() / 2;
  }

  private List<String> listUnformattedIds() {
    return reports.values().stream()
        .filter(report -> report.reply().getStatus().getIsUnformatted())
        .map(Report::controllerId)
        .sorted()
        .toList();
  }

  private boolean hasMajority() {
    return reports.containsKey(nodeId) && reports.size() > controllerIds.size() / 2;
  }

  private List<String> listMissingWitnessIds() {
    return listWitnessIds().stream()
        .filter(id -> !completeWitnessIds.contains(id))
        .sorted()
        .toList();
  }

  private List<String> listWitnessIds() {
    return Witnesses.listIds(getLatestList());
  }

  private WitnessList getLatestList() {
    return Witnesses.selectLaterList(witnesses, confirmedList);
  }

  /** The lists of the witnesses' files count only until the log confirms a list. */
  private boolean isWitnessQuorum(Set<String> witnessIds) {
    return confirmedList.getEpoch() > 0
        ? HistoryMarks.isQuorumOfList(getLatestList(), witnessIds)
        : marks.isQuorum(witnessIds, witnesses);
  }

  private boolean hasAllControllers() {
    return reports.size() == controllerIds.size();
  }

  /**
   * Returns whether each controller reports or is declared lost. A declaration forms no cluster.
   */
  private boolean isEveryDiskKnown() {
    return hasAllControllers()
        || (lostId != null
            && reports.size() == controllerIds.size() - 1
            && findBestReport().getPosition().index() > 0);
  }

  /** Every log at the highest position can be elected, so a refuted one of those is returned. */
  private Report findBestReport() {
    return Collections.max(
        reports.values(),
        Comparator.comparing(Report::getPosition)
            .thenComparing(report -> !report.reply().getStatus().getHasWitnessedHistory())
            .thenComparingInt(report -> report.reply().getStatus().getMissingMarkIdsCount()));
  }

  /** Returns why the reports of all controllers do not suffice to admit the log of {@code best}. */
  private Optional<String> findObjection(Report best) {
    StatusQuery reply = best.reply();
    if (arePeersAdmitted()) {
      return hasForeignTerm() ? Optional.of(describeForeignLog(best)) : Optional.empty();
    }
    if (isSoleLog(best)) {
      return hasPartnersOfMissingWitnesses(reply)
          ? Optional.empty()
          : Optional.of(
              "only %s has a %s, which may lack commits, and %s are unreachable or have restarted; start the other controllers with their data_directory"
                  .formatted(
                      best.controllerId(),
                      countBlankDisks() > 1 ? "log" : "log that is not an old copy",
                      listMissingWitnessIds()));
    }
    Set<String> reporterIds = reply.getHistoryMarksMap().keySet();
    List<String> refutingIds =
        HistoryMarks.listRefutingIds(reply, reports.values().stream().map(Report::reply).toList());
    // Any list's quorum can refute a log, whose own list may be too old to name a running witness.
    if (!refutingIds.isEmpty() && marks.isQuorum(reporterIds, getLatestList())) {
      return Optional.of(describeRefutation(best, refutingIds));
    }
    return refutingIds.isEmpty() && isWitnessQuorum(reporterIds)
        ? Optional.empty()
        : Optional.of(
            "it waits for sources and sinks to confirm the log; of %s, only %s have reported"
                .formatted(listWitnessIds(), new TreeSet<>(getReporterIds())));
  }

  /** Names a log to erase only if no witness contradicts the alternative. */
  private String describeRefutation(Report best, List<String> refutingIds) {
    for (Report other : reports.values()) {
      List<String> otherIds = HistoryMarks.listExclusiveIds(other.reply(), best.reply());
      if (!otherIds.isEmpty()) {
        List<String> bestIds = HistoryMarks.listExclusiveIds(best.reply(), other.reply());
        return bestIds.isEmpty()
            ? describeForeignLog(best)
            : "%s with %s and %s with %s have different histories; empty the data_directory of those that have a copy from before a restore"
                .formatted(best.controllerId(), bestIds, other.controllerId(), otherIds);
      }
    }
    return "no controller has the entries that %s have seen; restore a newer data_directory or, after restoring a backup, restore those nodes too"
        .formatted(refutingIds);
  }

  private static String describeForeignLog(Report report) {
    return "the log of %s is from another history; start it with an empty data_directory"
        .formatted(report.controllerId());
  }

  private boolean arePeersAdmitted() {
    return streamStatuses().filter(RaftStatus::getIsAdmitted).count() == controllerIds.size() - 1;
  }

  /** Returns whether this log has a term in which neither admitted peer can have voted. */
  private boolean hasForeignTerm() {
    long lastTerm = Objects.requireNonNull(reports.get(nodeId)).getPosition().term();
    return arePeersAdmitted()
        && streamStatuses()
            .noneMatch(status -> status.getIsAdmitted() && status.getCurrentTerm() >= lastTerm);
  }

  private boolean isSoleLog(Report best) {
    return best.getPosition().index() > 0
        && (countBlankDisks() > 1 || (lostId != null && hasOldCopy(best)));
  }

  private boolean hasOldCopy(Report best) {
    return reports.values().stream()
        .anyMatch(other -> HistoryMarks.isRolledBack(other.reply(), best.reply()));
  }

  private long countBlankDisks() {
    return streamStatuses().filter(RaftStatus::getIsBlank).count() + (lostId == null ? 0 : 1);
  }

  private boolean canOmitWitnesses(StatusQuery query) {
    return hasPartnersOfMissingWitnesses(query)
        && (query.getMissingWitnessIdsList().isEmpty() || hasAdmittedController());
  }

  private boolean hasPartnersOfMissingWitnesses(StatusQuery query) {
    return query.getWitnessEpoch() == getLatestList().getEpoch()
        && !Witnesses.containsBackedWitness(getLatestList(), query.getMissingWitnessIdsList());
  }

  private Stream<RaftStatus> streamStatuses() {
    return reports.values().stream().map(report -> report.reply().getStatus());
  }
}
