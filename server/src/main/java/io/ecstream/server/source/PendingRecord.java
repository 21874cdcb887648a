package io.ecstream.server.source;

import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** A record without two holders yet. Nodes are indexes of {@link RecordReplicator}'s candidates. */
final class PendingRecord {
  final StoreRecord record;
  final long startNanos;
  final Consumer<RecordReference.Builder> completion;
  final Map<Integer, Long> sendNanosByNode = new HashMap<>();
  final Set<Integer> syncedNodes = new TreeSet<>();

  /** The nodes whose syncs would complete the record, and which have not been hedged. */
  final Set<Integer> awaitedNodes = new TreeSet<>();

  List<String> holderIds = List.of();

  PendingRecord(StoreRecord record, long startNanos, Consumer<RecordReference.Builder> completion) {
    this.record = record;
    this.startNanos = startNanos;
    this.completion = completion;
  }
}
