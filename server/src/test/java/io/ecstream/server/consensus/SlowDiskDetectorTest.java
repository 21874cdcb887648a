package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskDetectorTest {
  private final SlowDiskDetector detector = new SlowDiskDetector();

  @ParameterizedTest
  @CsvSource({
    "100, 2, true",
    "400, 2, true",
    "9000, 2, true",
    "9000, 100, true",
    "40, 2, false",
    "400, 400, false",
    "400, 230, false",
    "9000, 9000, false"
  })
  void reportsOnlyADiskThatIsMuchSlowerThanItsPeers(
      long ownSyncMillis, long peerSyncMillis, boolean isSlowExpected) {
    boolean wasSlow = false;
    boolean wasTooSlowToLead = false;
    // Entry n is appended at millisecond n, and a sync covers the entries before its start.
    for (long millis = 0; millis < 5000; millis += 10) {
      recordSample(
          millis,
          Math.max(0, millis / ownSyncMillis - 1) * ownSyncMillis,
          Math.max(0, millis / peerSyncMillis - 1) * peerSyncMillis,
          millis);
      wasSlow |= detector.isSlowerThanPeers();
      wasTooSlowToLead |= detector.isTooSlowToLead();
    }

    assertThat(wasTooSlowToLead).isEqualTo(isSlowExpected);
    assertThat(wasSlow).isEqualTo(isSlowExpected);
    assertThat(detector.isStalled()).isEqualTo(ownSyncMillis == 9000);
  }

  @Test
  void detectsOneHungSyncWithin250Millis() {
    for (long millis = 0; millis <= 250; millis += 10) {
      recordSample(1, 0, 1, millis);
    }
    assertThat(detector.isSlowerThanPeers()).isTrue();

    recordSample(1, 1, 1, 260);
    assertThat(detector.isSlowerThanPeers()).isFalse();
  }

  @Test
  void endsALeadershipAfter80MillisOfAHungSyncWithoutReportingTheDisk() {
    for (long millis = 0; millis <= 80; millis += 10) {
      recordSample(1, 0, 1, millis);
    }

    assertThat(detector.isTooSlowToLead()).isTrue();
    assertThat(detector.isSlowerThanPeers()).isFalse();
  }

  @Test
  void ignoresAPauseOfTheProcess() {
    recordSample(1, 0, 1, 0);
    recordSample(1, 0, 1, 900);

    assertThat(detector.isSlowerThanPeers()).isFalse();
    assertThat(detector.isTooSlowToLead()).isFalse();
  }

  @Test
  void ignoresAStallThatReachesThePeersOneEntryLater() {
    for (long millis = 0; millis < 900; millis += 10) {
      recordSample(1 + millis / 10, 0, 1, millis);
      assertThat(detector.isSlowerThanPeers()).isFalse();
      assertThat(detector.isTooSlowToLead()).isFalse();
    }
  }

  private void recordSample(long appendedIndex, long ownIndex, long peerIndex, long millis) {
    detector.recordSample(appendedIndex, ownIndex, peerIndex, millis * 1_000_000);
  }
}
