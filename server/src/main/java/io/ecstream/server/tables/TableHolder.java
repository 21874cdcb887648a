package io.ecstream.server.tables;

import static io.ecstream.server.tables.TableTimeouts.TABLE_COPY_TIMEOUT_NANOS;
import static io.ecstream.server.tables.TableTimeouts.TABLE_SCAN_INTERVAL_NANOS;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.FetchTable;
import io.ecstream.server.wire.ReportTables;
import io.ecstream.server.wire.TablePart;
import io.ecstream.server.wire.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps this node's disk in line with the {@link TableRegistry}: copies the tables that {@link
 * TablePlacement} assigns to it and those that it requests, reports what it has, and deletes the
 * rest. This one procedure handles a new table, an empty or old disk, damage, and a change of the
 * members. Every source and sink has one. All methods run on the role thread.
 */
public final class TableHolder {
  /** One may repair the history while the other stores the table of a checkpoint. */
  private static final int MAX_CONCURRENT_COPIES = 2;

  private final Environment environment;
  private final MetadataReplica replica;
  private final Predicate<String> isUsablePeer;
  private final long diskBytes;
  private final TableStore store;
  private final TableCache cache = new TableCache();
  private final TableSupplier supplier;
  private final List<TableFetch> fetches = new ArrayList<>();
  private final Multiset<Long> requestedIds = TreeMultiset.create();
  private final Set<Long> copyingIds = new HashSet<>();
  private final Interval scanInterval = Interval.ofNanos(TABLE_SCAN_INTERVAL_NANOS);

  /** By table: since when it has lacked copies, or when this node's last attempt failed. */
  private final Map<Long, Long> waitStartNanosById = new HashMap<>();

  private final Set<Long> failedIds = new HashSet<>();
  private boolean isReporting;

  /** {@code isUsablePeer} accepts the other members that answer and follow the controllers. */
  public TableHolder(
      Environment environment,
      MetadataReplica replica,
      RecordLog log,
      long diskBytes,
      Predicate<String> isUsablePeer) {
    this.environment = environment;
    this.replica = replica;
    this.diskBytes = diskBytes;
    this.isUsablePeer = isUsablePeer;
    store = new TableStore(log, TableParts.selectPartBytes(environment));
    supplier = new TableSupplier(environment, store, cache);
  }

  TableCache getCache() {
    return cache;
  }

  /** Returns whether this node has the table in memory or on disk. */
  boolean hasTable(long id) {
    return supplier.hasTable(id);
  }

  boolean isUsable(String nodeId) {
    return nodeId.equals(environment.getNodeId()) || isUsablePeer.test(nodeId);
  }

  /** Has the tables copied, and keeps them listed until {@link #removeRequests} with these ids. */
  void addRequests(Set<Long> ids) {
    for (long id : ids) {
      requestedIds.add(id);
      if (!store.isSynced(id)) {
        // The cache may evict the version, but the supplier keeps the bytes of a requested table.
        supplier.readSnapshot(id, _ -> {});
      }
    }
  }

  void removeRequests(Set<Long> ids) {
    ids.forEach(requestedIds::remove);
  }

  /**
   * Gets a table from this node or another. With a {@code baseId} other than 0, the result may be
   * the changes since that version. {@code completion} must verify it.
   *
   * @param preferredId the node to ask first, or empty
   */
  void readTable(
      long id, long baseId, String preferredId, Consumer<Optional<TableFetch.Result>> completion) {
    supplier.readSnapshot(
        id,
        snapshot -> {
          if (snapshot.isPresent()) {
            completion.accept(Optional.of(new TableFetch.Result(0, snapshot.get())));
          } else {
            startFetch(id, baseId, preferredId, completion);
          }
        });
  }

  private void startFetch(
      long id, long baseId, String preferredId, Consumer<Optional<TableFetch.Result>> completion) {
    fetches.add(
        new TableFetch(
            environment.getNetwork(),
            id,
            baseId,
            listSupplierIds(id, preferredId),
            completion,
            environment.getNanoTime()));
  }

  /** Gets the verified snapshot of a table from this node or another, or empty. */
  public void readSnapshot(long id, Consumer<Optional<ByteString>> completion) {
    supplier.readSnapshot(
        id,
        local -> {
          if (local.isPresent()) {
            completion.accept(local);
          } else {
            fetchSnapshot(id, completion);
          }
        });
  }

  private void fetchSnapshot(long id, Consumer<Optional<ByteString>> completion) {
    startFetch(
        id,
        0,
        "",
        result ->
            environment.compute(
                () ->
                    result
                        .map(TableFetch.Result::bytes)
                        .filter(bytes -> TableParts.isSnapshotOf(id, bytes)),
                snapshot -> {
                  snapshot.ifPresent(bytes -> supplier.addSnapshot(id, bytes));
                  completion.accept(snapshot);
                }));
  }

  public void handleFetch(String senderId, FetchTable request) {
    supplier.handleFetch(senderId, request);
  }

  public void handlePart(String senderId, TablePart part) {
    fetches.forEach(fetch -> fetch.handlePart(senderId, part, environment.getNanoTime()));
  }

  public void poll(long nowNanos) {
    if (!fetches.isEmpty()) {
      // A completion may start another fetch.
      List.copyOf(fetches).stream()
          .filter(fetch -> fetch.poll(nowNanos))
          .toList()
          .forEach(fetches::remove);
    }
    if (!scanInterval.tryRestart(nowNanos)) {
      return;
    }
    supplier.evictEncodings(id -> requestedIds.contains(id) && !store.isSynced(id), nowNanos);
    TableRegistry registry = replica.getState().getTables();
    // Until the session is open, the registry may lack tables that the disk must keep.
    if (replica.isSessionOpen()
        && !(registry.listTables().isEmpty() && store.isEmpty() && requestedIds.isEmpty())) {
      store.poll(nowNanos);
      startCopies(registry, nowNanos);
      if (!isReporting) {
        releaseTables(registry);
        reportTables(registry);
      }
    }
  }

  private void startCopies(TableRegistry registry, long nowNanos) {
    List<Long> dueIds = new ArrayList<>();
    Set<Long> lackingIds = new HashSet<>();
    BiConsumer<Long, Long> addTable =
        (id, delayNanos) -> {
          long waitNanos = nowNanos - waitStartNanosById.computeIfAbsent(id, _ -> nowNanos);
          if (lackingIds.add(id)
              && waitNanos
                  >= Math.max(delayNanos, failedIds.contains(id) ? TABLE_COPY_TIMEOUT_NANOS : 0)) {
            dueIds.add(id);
          }
        };
    requestedIds.elementSet().stream()
        .filter(id -> !store.isSynced(id))
        .forEach(id -> addTable.accept(id, 0L));
    List<TableState> otherTables =
        registry.listTables().stream()
            .filter(table -> !store.isSynced(table.getId()))
            .sorted(Comparator.comparing(table -> table.getRequesterIdsCount() == 0))
            .toList();
    if (replica.isConnected() && !otherTables.isEmpty()) {
      TablePlacement placement = new TablePlacement(replica.getState(), this::isUsable);
      for (TableState table : otherTables) {
        if (store.containsTable(table.getId())) {
          addTable.accept(table.getId(), 0L);
          continue;
        }
        placement
            .findCopyDelayNanos(table, environment.getNodeId())
            .ifPresent(delayNanos -> addTable.accept(table.getId(), delayNanos));
      }
    }
    waitStartNanosById.keySet().retainAll(lackingIds);
    failedIds.retainAll(lackingIds);
    for (long id : dueIds) {
      if (copyingIds.size() < MAX_CONCURRENT_COPIES && store.isWritable() && copyingIds.add(id)) {
        copyTable(id);
      }
    }
  }

  private void copyTable(long id) {
    Consumer<Boolean> completion =
        isSynced -> {
          copyingIds.remove(id);
          if (!isSynced) {
            failedIds.add(id);
            waitStartNanosById.put(id, environment.getNanoTime());
          }
        };
    readSnapshot(
        id,
        snapshot -> {
          if (snapshot.isEmpty() || store.isSynced(id)) {
            completion.accept(snapshot.isPresent());
          } else {
            store.writeTable(id, snapshot.get(), completion);
          }
        });
  }

  /**
   * No report may be in flight: it could list a table that is requested again before it applies.
   */
  private void releaseTables(TableRegistry registry) {
    for (long id : store.listIds()) {
      if (registry.findTable(id) == null && !requestedIds.contains(id)) {
        store.releaseTable(id);
      }
    }
  }

  private void reportTables(TableRegistry registry) {
    String nodeId = environment.getNodeId();
    ReportTables.Builder report =
        ReportTables.newBuilder()
            .setDiskBytes(diskBytes)
            .addAllRequestedIds(requestedIds.elementSet());
    Set<Long> listedRequests = new HashSet<>();
    for (TableState table : registry.listTables()) {
      boolean isSynced = store.isSynced(table.getId());
      boolean isHolder = table.getHolderIdsList().contains(nodeId);
      if (isSynced && !isHolder) {
        report.addSyncedIds(table.getId());
      } else if (!isSynced && isHolder && store.containsTable(table.getId())) {
        report.addUnreadableIds(table.getId());
      } else if (!store.containsTable(table.getId())
          && (isHolder || table.getUnconfirmedIdsList().contains(nodeId))) {
        report.addMissingIds(table.getId());
      }
      if (table.getRequesterIdsList().contains(nodeId)) {
        listedRequests.add(table.getId());
      }
    }
    if (report.getSyncedIdsCount() > 0
        || report.getUnreadableIdsCount() > 0
        || report.getMissingIdsCount() > 0
        || !listedRequests.equals(requestedIds.elementSet())) {
      isReporting = true;
      replica.submitCommand(Command.newBuilder().setReportTables(report), _ -> isReporting = false);
    }
  }

  /** Any sink may have a table in memory, but it need not be the holder of a listed one. */
  private List<String> listSupplierIds(long id, String preferredId) {
    MetadataState state = replica.getState();
    TableState table =
        Objects.requireNonNullElse(
            state.getTables().findTable(id), TableState.getDefaultInstance());
    return Stream.of(
            List.of(preferredId),
            table.getRequesterIdsList(),
            table.getHolderIdsList(),
            table.getUnconfirmedIdsList(),
            state.getSinkPairs().listSinkIds())
        .flatMap(List::stream)
        .filter(nodeId -> !nodeId.isEmpty() && !nodeId.equals(environment.getNodeId()))
        .distinct()
        .sorted(Comparator.comparing(nodeId -> !isUsablePeer.test(nodeId)))
        .toList();
  }
}
