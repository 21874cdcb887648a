package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.COPY_REPORT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_TIMEOUT_NANOS;

import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Exchanges {@link CopyReport}s with the other sources and sinks, and keeps the latest of each. */
public final class CopyReports {
  private static final Comparator<CopyReport> SEND_ORDER =
      Comparator.comparingLong(CopyReport::getIncarnation)
          .thenComparingLong(CopyReport::getSequence);

  /** After this many reports, those of the peers show whether they have lost the processors too. */
  private static final int MIN_UNDISPATCHABLE_COUNT = 3;

  private record Entry(CopyReport report, long arrivalNanos) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final NodeLiveness liveness;
  private final Map<String, Entry> entriesByNode = new HashMap<>();
  private final Map<String, Long> lastUsableNanosByNode = new HashMap<>();
  private final Interval reportInterval = Interval.ofNanos(COPY_REPORT_INTERVAL_NANOS);
  private final List<Consumer<CopyReport.Builder>> contributors = new ArrayList<>();
  private List<String> peerIds = List.of();
  private long sequence;

  /** The consecutive reports of this node without {@code can_dispatch}. */
  private int undispatchableCount;

  CopyReports(Environment environment, MetadataReplica replica, NodeLiveness liveness) {
    this.environment = environment;
    this.replica = replica;
    this.liveness = liveness;
  }

  /** {@code contributor} sets its fields in each report of this node. */
  public void addContributor(Consumer<CopyReport.Builder> contributor) {
    contributors.add(contributor);
  }

  /** Returns the recent reports of the members' current incarnations, by node id. */
  Map<String, CopyReport> findCurrentReports(long nowNanos) {
    Map<String, CopyReport> reports = new TreeMap<>();
    entriesByNode.forEach(
        (nodeId, entry) -> {
          if (nowNanos - entry.arrivalNanos() < LIVENESS_TIMEOUT_NANOS
              && entry.report().getIncarnation()
                  == replica.getState().getSession(nodeId).getIncarnation()
              && (nodeId.equals(environment.getNodeId())
                  || environment.getNetwork().isConnected(nodeId))) {
            reports.put(nodeId, entry.report());
          }
        });
    return reports;
  }

  /**
   * Returns false for a peer that, for the liveness timeout, has not followed the controllers or
   * could not store the records that it lacks.
   */
  public boolean isUsableHolder(String nodeId, long nowNanos) {
    Long usableNanos = lastUsableNanosByNode.get(nodeId);
    return usableNanos != null && nowNanos - usableNanos < LIVENESS_TIMEOUT_NANOS;
  }

  /**
   * Returns whether the data on {@code peerId} needs no replacement. A slow link to this node looks
   * like the silence of that peer, so the recent reports of the other peers must confirm a silence.
   */
  public boolean countsAsCopy(String peerId, long nowNanos) {
    if (isUsableAndResponsive(peerId, nowNanos)) {
      return true;
    }
    Entry peerEntry = entriesByNode.get(peerId);
    if (replica.getState().getClusterVersion() < ClusterVersion.V7
        || !peerIds.contains(peerId)
        || (peerEntry != null && peerEntry.report().getIsRepairBlocked())) {
      return false;
    }
    List<Entry> otherEntries =
        peerIds.stream()
            .filter(id -> !id.equals(peerId))
            .map(entriesByNode::get)
            .filter(
                entry -> entry != null && nowNanos - entry.arrivalNanos() < LIVENESS_TIMEOUT_NANOS)
            .toList();
    return otherEntries.isEmpty()
        || otherEntries.stream()
            .anyMatch(entry -> !entry.report().getUnusableIdsList().contains(peerId));
  }

  private boolean isUsableAndResponsive(String peerId, long nowNanos) {
    return isUsableHolder(peerId, nowNanos) && !liveness.hasTimedOut(peerId, nowNanos);
  }

  /** Returns whether {@code peerId} reaches enough processors, and this node does not. */
  public boolean isBetterDispatcher(String peerId) {
    Entry entry = entriesByNode.get(peerId);
    return undispatchableCount >= MIN_UNDISPATCHABLE_COUNT
        && entry != null
        && entry.report().getCanDispatch();
  }

  void replacePeers(List<String> newPeerIds, long nowNanos) {
    peerIds = newPeerIds;
    entriesByNode
        .keySet()
        .removeIf(id -> !id.equals(environment.getNodeId()) && !peerIds.contains(id));
    lastUsableNanosByNode.keySet().retainAll(peerIds);
    peerIds.forEach(id -> lastUsableNanosByNode.putIfAbsent(id, nowNanos));
  }

  void recordReport(String senderId, CopyReport report, long nowNanos) {
    Entry previous = entriesByNode.get(senderId);
    if (!peerIds.contains(senderId)
        || (previous != null && SEND_ORDER.compare(report, previous.report()) <= 0)) {
      return;
    }
    entriesByNode.put(senderId, new Entry(report, nowNanos));
    if (!report.getIsRepairBlocked()) {
      lastUsableNanosByNode.put(senderId, nowNanos);
    }
  }

  /** Returns whether it has sent a report. */
  boolean poll(long nowNanos) {
    if (!replica.isConnected()) {
      // Without controllers no peer reports, which is no fault of the peer.
      lastUsableNanosByNode.replaceAll((_, _) -> nowNanos);
      return false;
    }
    if (!reportInterval.tryRestart(nowNanos)) {
      return false;
    }
    CopyReport.Builder report =
        CopyReport.newBuilder().setIncarnation(replica.getIncarnation()).setSequence(++sequence);
    peerIds.stream()
        .filter(id -> !entriesByNode.containsKey(id) || !isUsableAndResponsive(id, nowNanos))
        .forEach(report::addUnusableIds);
    contributors.forEach(contributor -> contributor.accept(report));
    undispatchableCount = report.getCanDispatch() ? 0 : undispatchableCount + 1;
    NodeMessage message = NodeMessage.newBuilder().setCopyReport(report).build();
    entriesByNode.put(environment.getNodeId(), new Entry(message.getCopyReport(), nowNanos));
    peerIds.forEach(peerId -> environment.getNetwork().send(peerId, message));
    return true;
  }
}
