package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.command.LimitSets;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OutagePacingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 16})
  void theSpansLastFor18MinutesHoweverShortTheUsualIntervalIs(int sourceCount) {
    long elapsedNanos = 0;
    for (int count = 0; count < LimitSets.MAX_RETAINED_SPANS * 3 / 4; count += sourceCount) {
      elapsedNanos += OutagePacing.computeMinIntervalNanos(count, sourceCount);
    }

    assertThat(Duration.ofNanos(elapsedNanos)).isGreaterThan(Duration.ofMinutes(18));
  }
}
