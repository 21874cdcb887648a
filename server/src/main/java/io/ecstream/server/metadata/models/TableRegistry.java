package io.ecstream.server.metadata.models;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.TableReference;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ReportTables;
import io.ecstream.server.wire.TableState;
import io.grpc.Status;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes have the tables of hashed weights. A model in the metadata has only the reference of
 * its table, and the log accepts such a model only while the table is <em>safe</em>: synced in two
 * zones. A sink therefore first requests a table, which makes the nodes copy it, and then proposes
 * the model. A table stays listed while a model or a backup refers to it or a sink requests it, and
 * the nodes delete every other one.
 */
public final class TableRegistry {
  public static final Outcome.Failed UNSAFE_TABLE =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription(
              "the hashed weights are not yet stored in two zones; repeat the call"));

  private enum Copy {
    SYNCED,
    UNCONFIRMED,
    MISSING
  }

  private final MemberTable members;
  private final NavigableMap<Long, TableState> tablesById = new TreeMap<>();

  public TableRegistry(MetadataSnapshot snapshot, MemberTable members) {
    this.members = members;
    snapshot.getTablesList().forEach(table -> tablesById.put(table.getId(), table));
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllTables(tablesById.values());
  }

  /** Returns the table that the serialized {@code model} needs, or null if it needs none. */
  public static @Nullable TableReference findReference(ByteString model) {
    return Model.findTableReference(model.asReadOnlyByteBuffer());
  }

  /** Returns the ids of the tables that {@code models} need. */
  public static Set<Long> listTableIds(Stream<ByteString> models) {
    return models
        .map(TableRegistry::findReference)
        .filter(Objects::nonNull)
        .map(TableReference::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns about the disk space of the table that {@code model} needs, or 0. */
  public static long estimateTableBytes(ByteString model) {
    TableReference reference = findReference(model);
    return reference == null ? 0 : reference.estimateSnapshotBytes();
  }

  public Collection<TableState> listTables() {
    return Collections.unmodifiableCollection(tablesById.values());
  }

  public @Nullable TableState findTable(long id) {
    return tablesById.get(id);
  }

  /** Returns whether the table {@code id} is synced in two zones. */
  public boolean isSafe(long id) {
    TableState table = tablesById.get(id);
    return table != null && isSafe(table, _ -> true);
  }

  /** Returns whether {@code model} needs no table, or a safe one. */
  public boolean isSafe(ByteString model) {
    TableReference reference = findReference(model);
    return reference == null || isSafe(reference.id());
  }

  /** Returns whether two of the holders that {@code isCounted} accepts are separate copies. */
  public boolean isSafe(TableState table, Predicate<String> isCounted) {
    return areSeparateCopies(table.getHolderIdsList().stream().filter(isCounted).toList());
  }

  /** Returns whether two of {@code nodeIds} are in different zones, and neither is leaving. */
  public boolean areSeparateCopies(List<String> nodeIds) {
    List<String> stayingIds = nodeIds.stream().filter(id -> !members.isWithdrawn(id)).toList();
    return stayingIds.stream()
        .skip(1)
        .anyMatch(id -> members.areSeparateResultCopies(stayingIds.getFirst(), id));
  }

  /** Returns whether every node that had the table of {@code model} has reported it missing. */
  public boolean isLost(ByteString model) {
    TableReference reference = findReference(model);
    TableState table = reference == null ? null : tablesById.get(reference.id());
    return table != null && isLost(table);
  }

  public boolean isLost(TableState table) {
    return table.getHolderIdsCount() == 0
        && table.getUnconfirmedIdsCount() == 0
        && table.getRequesterIdsCount() == 0;
  }

  /** Returns whether a table that is not safe may have a copy on one of {@code nodeIds}. */
  public boolean dependsOn(List<String> nodeIds) {
    return tablesById.values().stream()
        .filter(
            table ->
                !Collections.disjoint(table.getHolderIdsList(), nodeIds)
                    || !Collections.disjoint(table.getUnconfirmedIdsList(), nodeIds))
        .anyMatch(table -> !isSafe(table, _ -> true));
  }

  public Outcome applyReport(String nodeId, ReportTables report) {
    report.getRequestedIdsList().forEach(this::addTable);
    Set<Long> requestedIds = Set.copyOf(report.getRequestedIdsList());
    tablesById.replaceAll((id, table) -> setRequester(table, nodeId, requestedIds.contains(id)));
    setCopies(report.getSyncedIdsList(), nodeId, Copy.SYNCED);
    setCopies(report.getUnreadableIdsList(), nodeId, Copy.UNCONFIRMED);
    setCopies(report.getMissingIdsList(), nodeId, Copy.MISSING);
    return Outcome.APPLIED;
  }

  /** Ends the requests of {@code nodeId}, and stops counting its copies: its disk may be lost. */
  public void recordStart(String nodeId) {
    tablesById.replaceAll(
        (_, table) ->
            setRequester(
                table.getHolderIdsList().contains(nodeId)
                    ? setCopy(table, nodeId, Copy.UNCONFIRMED)
                    : table,
                nodeId,
                /* isRequester= */ false));
  }

  /** Forgets the copies and the requests of {@code nodeId}. */
  public void recordRemoval(String nodeId) {
    tablesById.replaceAll(
        (_, table) ->
            setRequester(setCopy(table, nodeId, Copy.MISSING), nodeId, /* isRequester= */ false));
  }

  /** Keeps the safe table of {@code model} until the checkpoint has reached {@code endBatch}. */
  public void retainUntil(ByteString model, long endBatch) {
    TableReference reference = findReference(model);
    if (reference != null) {
      tablesById.computeIfPresent(
          reference.id(),
          (_, table) ->
              table.toBuilder().setEndBatch(Math.max(endBatch, table.getEndBatch())).build());
    }
  }

  /** Removes the tables that neither {@code referencedIds}, the order nor a request has. */
  public void releaseTables(Set<Long> referencedIds, long checkpointBatch) {
    tablesById
        .values()
        .removeIf(
            table ->
                table.getRequesterIdsCount() == 0
                    && table.getEndBatch() <= checkpointBatch
                    && !referencedIds.contains(table.getId()));
  }

  /** Lists exactly {@code ids}, which a restore may have written to the disk of any member. */
  public void restoreTables(Set<Long> ids) {
    List<String> memberIds =
        members.getMembership().getMembersList().stream().map(Member::getId).toList();
    tablesById.clear();
    for (long id : ids) {
      tablesById.put(id, TableState.newBuilder().setId(id).addAllUnconfirmedIds(memberIds).build());
    }
  }

  private void addTable(long id) {
    tablesById.putIfAbsent(id, TableState.newBuilder().setId(id).build());
  }

  private static TableState setRequester(TableState table, String nodeId, boolean isRequester) {
    return table.getRequesterIdsList().contains(nodeId) == isRequester
        ? table
        : table.toBuilder()
            .clearRequesterIds()
            .addAllRequesterIds(updateIds(table.getRequesterIdsList(), nodeId, isRequester))
            .build();
  }

  private void setCopies(List<Long> ids, String nodeId, Copy copy) {
    ids.forEach(id -> tablesById.computeIfPresent(id, (_, table) -> setCopy(table, nodeId, copy)));
  }

  private static TableState setCopy(TableState table, String nodeId, Copy copy) {
    return table.toBuilder()
        .clearHolderIds()
        .addAllHolderIds(updateIds(table.getHolderIdsList(), nodeId, copy == Copy.SYNCED))
        .clearUnconfirmedIds()
        .addAllUnconfirmedIds(
            updateIds(table.getUnconfirmedIdsList(), nodeId, copy == Copy.UNCONFIRMED))
        .build();
  }

  private static List<String> updateIds(List<String> ids, String nodeId, boolean isIncluded) {
    return Stream.concat(
            ids.stream().filter(id -> !id.equals(nodeId)),
            Stream.of(nodeId).filter(_ -> isIncluded))
        .toList();
  }
}
