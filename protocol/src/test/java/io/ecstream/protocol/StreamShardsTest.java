package io.ecstream.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StreamShardsTest {
  /** The vectors of docs/reference/shards.md, which kafka-clients computed. */
  @ParameterizedTest
  @CsvSource({
    "'', 275646681, 0, 1",
    "'a', 584102524, 1, 4",
    "'nl', 1524885088, 1, 0",
    "'hub', 458583267, 0, 3",
    "'oslo', 299583495, 0, 7",
    "'hamburg', 1226937432, 0, 0",
    "'depot-000042', 960338870, 2, 6",
    "'köln/süd', 199911393, 0, 1",
  })
  void matchesTheDocumentedVectors(String stream, int hash, int shardOfThree, int shardOfEight) {
    byte[] bytes = stream.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + 4);
    Arrays.fill(padded, bytes.length, padded.length, (byte) -1);

    assertThat(StreamShards.hashStream(padded, bytes.length)).isEqualTo(hash);
    assertThat(StreamShards.computeShard(bytes, bytes.length, 3)).isEqualTo(shardOfThree);
    assertThat(StreamShards.computeShard(bytes, bytes.length, 8)).isEqualTo(shardOfEight);
  }
}
