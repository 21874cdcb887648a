package io.ecstream.server.results;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.SinkPairState;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A source's copies of results: a {@link PairCopier} for each sink pair, on one log. */
public final class ResultCopier {
  private final Environment environment;
  private final NodeServices services;
  private final MetadataReplica replica;
  private final NodeStorage storage;
  private final Map<Integer, PairCopier> copiersByPair = new TreeMap<>();
  private ClusterConfig config;
  private long missingCount;

  public ResultCopier(
      Environment environment, ClusterConfig config, NodeServices services, NodeStorage storage) {
    this.environment = environment;
    this.config = config;
    this.services = services;
    this.storage = storage;
    replica = services.getReplica();
    storage.resultLog().takeRecoveredRecords().stream()
        .collect(Collectors.groupingBy(record -> ResultKey.parseKey(record.getKey()).sinkPair()))
        .forEach(
            (sinkPair, records) -> copiersByPair.put(sinkPair, createCopier(sinkPair, records)));
    services.getCopyReports().addContributor(this::describeCopies);
    services
        .getSurveyResponder()
        .addContributor(
            answer -> copiersByPair.values().forEach(copier -> copier.describeResults(answer)));
    Gauge.builder("ecstream.source.missing.results", () -> missingCount)
        .description(
            "Offsets from this source's first gap to the checkpoint, while it copies results")
        .register(environment.getMeterRegistry());
  }

  public void replaceConfig(ClusterConfig newConfig) {
    config = newConfig;
  }

  /** Takes every message that the source receives, and ignores those that are not about results. */
  public void handleMessage(String senderId, NodeMessage message) {
    // Until the session is open, the stored results are not known to belong to this history.
    if (!replica.isSessionOpen() || !ResultChecksums.verifyMessage(senderId, message)) {
      return;
    }
    PairCopier copier =
        switch (message.getKindCase()) {
          case FETCH_RESULTS -> copiersByPair.get(message.getFetchResults().getSinkPair());
          case FETCHED_RESULTS -> copiersByPair.get(message.getFetchedResults().getSinkPair());
          default -> null;
        };
    if (copier != null && message.hasFetchResults()) {
      copier.handleRequest(senderId, message.getFetchResults());
    } else if (copier != null) {
      copier.handleFetchedResults(message.getFetchedResults());
    }
  }

  public void poll(long nowNanos) {
    if (!replica.isSessionOpen()) {
      return;
    }
    SinkPairTable pairs = replica.getState().getSinkPairs();
    missingCount = 0;
    for (SinkPairState pair : pairs.listPairs()) {
      PairCopier copier =
          copiersByPair.computeIfAbsent(
              pair.getNumber(), number -> createCopier(number, List.of()));
      copier.poll(pair, config, nowNanos);
      missingCount = Math.max(missingCount, copier.getMissingCount());
    }
    if (copiersByPair.size() > pairs.listPairs().size()) {
      for (int number : List.copyOf(copiersByPair.keySet())) {
        if (pairs.findPair(number) == null) {
          Objects.requireNonNull(copiersByPair.remove(number)).releaseResults(nowNanos);
        }
      }
    }
  }

  private void describeCopies(CopyReport.Builder report) {
    for (PairCopier copier : copiersByPair.values()) {
      copier.describeCopies(report);
    }
  }

  private PairCopier createCopier(int sinkPair, List<StoredRecord> recoveredRecords) {
    return new PairCopier(environment, services, storage, sinkPair, recoveredRecords);
  }
}
