package io.ecstream.cli.consume;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.consume.OutputHistory.TokenVerifier;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The output starts at offset 50. Its history has segment 1 below offset 200, and then 2. */
class OutputHistoryTest {
  private final OutputHistory history = new OutputHistory(ByteBuffer.allocate(12), "");

  OutputHistoryTest() {
    history.recordToken(formatToken(100, 1), 50);
    history.recordToken(formatToken(180, 1), 50);
    history.recordToken(formatToken(250, 2), 50);
    history.recordToken(formatToken(400, 2), 50);
  }

  @Test
  void findsTheOffsetAtWhichTheClusterLeavesTheOutputsHistory() throws InterruptedException {
    for (long offset = 0; offset <= 500; offset += 10) {
      assertThat(history.findSharedOffset(offset, createCluster(0, 1, 200, 2))).isEqualTo(offset);
      assertThat(history.findSharedOffset(offset, createCluster(0, 1, 200, 2, 333, 3)))
          .isEqualTo(Math.min(offset, 333));
      assertThat(history.findSharedOffset(offset, createCluster(0, 1, 77, 3)))
          .isEqualTo(Math.min(offset, 77));
      assertThat(history.findSharedOffset(offset, createCluster(0, 1)))
          .isEqualTo(Math.min(offset, 180));
      assertThat(history.findSharedOffset(offset, createCluster(0, 3)))
          .isEqualTo(Math.min(offset, 50));
    }
  }

  @Test
  void followsTheClusterAfterARestore() throws InterruptedException {
    TokenVerifier restored = createCluster(0, 1, 150, 3);
    history.removeDiscardedTokens(120, restored);
    assertThat(history.getLastToken()).isEqualTo(formatToken(120, 1));

    history.recordToken(formatToken(300, 3), 0);
    assertThat(history.findSharedOffset(300, restored)).isEqualTo(300);
    assertThat(history.findSharedOffset(300, createCluster(0, 1, 200, 2))).isEqualTo(120);
  }

  @Test
  void prefersTheTokenThatAnEarlierReleaseHasStoredSince() throws InterruptedException {
    ByteBuffer fields = ByteBuffer.allocate(100);
    history.writeFields(fields);
    TokenVerifier restored = createCluster(0, 1, 150, 3);

    assertThat(
            new OutputHistory(fields.flip(), formatToken(400, 2)).findSharedOffset(400, restored))
        .isEqualTo(150);
    assertThat(new OutputHistory(fields.flip(), formatToken(900, 5)).getLastToken())
        .isEqualTo(formatToken(900, 5));
  }

  /** {@code segments} has the first offset and the result token of each segment. */
  private static TokenVerifier createCluster(long... segments) {
    TreeMap<Long, Long> tokensByOffset = new TreeMap<>();
    for (int index = 0; index < segments.length; index += 2) {
      tokensByOffset.put(segments[index], segments[index + 1]);
    }
    return token -> {
      long endOffset = Long.parseLong(token, 0, token.indexOf(':'), 10);
      Map.Entry<Long, Long> segment = Objects.requireNonNull(tokensByOffset.lowerEntry(endOffset));
      return token.equals(formatToken(endOffset, segment.getValue()));
    };
  }

  private static String formatToken(long endOffset, long resultToken) {
    return endOffset + ":%016x".formatted(resultToken);
  }
}
