package io.ecstream.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.bench.generator.ControlConnection.Report;
import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadGenerator.AcknowledgedRequest;
import io.ecstream.bench.load.RequestTarget.Acknowledgement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReportMergerTest implements LoadGenerator.Listener {
  private final List<Long> acknowledgementTimes = new ArrayList<>();
  private long sentCount;

  @Test
  void holdsAcknowledgementsUntilEveryGeneratorHasReportedTheirTime() {
    ReportMerger merger = new ReportMerger(2, this);
    merger.addReport(0, createReport(50, 10, 40));
    assertThat(sentCount).isEqualTo(2);
    assertThat(acknowledgementTimes).isEmpty();
    merger.addReport(1, createReport(70, 20, 60));
    assertThat(acknowledgementTimes).containsExactly(10L, 20L, 40L);
    merger.addReport(0, createReport(100, 55));
    assertThat(acknowledgementTimes).containsExactly(10L, 20L, 40L, 55L, 60L);
  }

  @Override
  public void recordSend(int producer, long eventCount) {
    sentCount += eventCount;
  }

  @Override
  public void recordAcknowledgement(AcknowledgedRequest request) {
    acknowledgementTimes.add(request.timeNanos());
  }

  private static Report createReport(long timeNanos, long... acknowledgementTimes) {
    List<AcknowledgedRequest> requests =
        LongStream.of(acknowledgementTimes)
            .mapToObj(nanos -> new AcknowledgedRequest(0, 0, 1, Acknowledgement.ACCEPTED, nanos))
            .toList();
    return new Report(
        timeNanos, Map.of(0, (long) requests.size()), requests, /* isSending= */ true, 0, 0);
  }
}
