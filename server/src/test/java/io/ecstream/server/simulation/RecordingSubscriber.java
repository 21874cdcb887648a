package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Stores every result and skipped range that it is told, and continues after errors. */
final class RecordingSubscriber implements SimulatedReceiver.Reader {
  private static final long REOPEN_DELAY_NANOS = 300_000_000;

  final NavigableMap<Long, ResultBatch> resultsByOffset = new TreeMap<>();
  final List<OffsetRange> skippedRanges = new ArrayList<>();
  final List<Status> errors = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final String subscription;
  private SimulatedReceiver receiver;
  private long nextOffset;

  RecordingSubscriber(SimulatedCluster cluster, String subscription) {
    this.cluster = cluster;
    this.subscription = subscription;
    receiver = createReceiver(HistoryToken.getDefaultInstance());
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean hasError(Status.Code code) {
    return errors.stream().anyMatch(status -> status.getCode() == code);
  }

  @Override
  public void onAccepted(long firstOffset) {
    assertThat(firstOffset).isEqualTo(nextOffset);
  }

  @Override
  public void onResults(List<ResultBatch> runs, long endOffset) {
    for (ResultBatch run : runs) {
      assertThat(run.getFirstOffset()).isGreaterThanOrEqualTo(nextOffset);
      resultsByOffset.put(run.getFirstOffset(), run);
    }
    nextOffset = endOffset;
  }

  @Override
  public boolean tryAcceptSkip(OffsetRange range) {
    assertThat(range.getFirstOffset()).isEqualTo(nextOffset);
    skippedRanges.add(range);
    nextOffset = range.getEndOffset();
    return true;
  }

  /** After a refused history token, it discards its results, as the error advises. */
  @Override
  public void onStopped(Status status) {
    assertThat(status.getCode())
        .as("%s", status)
        .isIn(Status.Code.DATA_LOSS, Status.Code.INVALID_ARGUMENT);
    errors.add(status);
    boolean isRefused = status.getCode() == Status.Code.INVALID_ARGUMENT;
    HistoryToken token = isRefused ? HistoryToken.getDefaultInstance() : receiver.getHistoryToken();
    if (isRefused) {
      resultsByOffset.clear();
      skippedRanges.clear();
      nextOffset = 0;
    }
    cluster.scheduler.schedule(REOPEN_DELAY_NANOS, () -> receiver = createReceiver(token));
  }

  private SimulatedReceiver createReceiver(HistoryToken token) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscription(subscription)
            .setFirstOffset(nextOffset)
            .setHistoryToken(token)
            .build();
    return new SimulatedReceiver(cluster, request, this);
  }
}
