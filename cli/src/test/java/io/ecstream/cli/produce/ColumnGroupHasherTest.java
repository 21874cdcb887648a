package io.ecstream.cli.produce;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnGroupHasherTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 16, 40, 1000})
  void comparesTheColumnsThatRemainAfterARemoval(int columnCount) {
    int[] allColumns = IntStream.range(0, columnCount).toArray();
    JobDescription firstJob = createJob(allColumns);
    long storedHash = hashEvent(new ColumnGroupHasher(firstJob, firstJob), allColumns, false);

    for (int removed : new int[] {0, columnCount / 2, columnCount - 1}) {
      int[] columns = Arrays.stream(allColumns).filter(column -> column != removed).toArray();
      ColumnGroupHasher hasher = new ColumnGroupHasher(createJob(columns), firstJob);

      assertThat(hasher.coversFeatures()).isTrue();
      assertThat(hashEvent(hasher, columns, false)).isEqualTo(storedHash & hasher.getMask());
      assertThat(hashEvent(hasher, columns, true)).isNotEqualTo(storedHash & hasher.getMask());
    }
  }

  @Test
  @ExpectedFailure("the hash has 16 groups of columns, and each lacks one")
  void comparesTheColumnsThatRemainAfterARemovalFromEachGroup() {
    int[] evenColumns = IntStream.range(0, 16).map(index -> 2 * index).toArray();
    JobDescription firstJob = createJob(IntStream.range(0, 32).toArray());

    assertThat(new ColumnGroupHasher(createJob(evenColumns), firstJob).coversFeatures()).isTrue();
  }

  @Test
  @ExpectedFailure("the hash omits the whole group of a removed column")
  void comparesTheColumnAdjacentToARemovedOne() {
    JobDescription firstJob = createJob(IntStream.range(0, 20).toArray());
    int[] columns = IntStream.range(1, 20).toArray();
    ColumnGroupHasher hasher = new ColumnGroupHasher(createJob(columns), firstJob);

    // hashEvent takes each value from columns, so only the value of x1 varies.
    Set<Long> hashes = new HashSet<>();
    for (int value = 0; value < 100; value++) {
      columns[0] = value;
      hashes.add(hashEvent(hasher, columns, false));
    }
    assertThat(hashes).hasSizeGreaterThan(1);
  }

  private static JobDescription createJob(int[] columns) {
    JobDescription.Builder job = JobDescription.newBuilder();
    Arrays.stream(columns).forEach(column -> job.addFeaturesBuilder().setName("x" + column));
    return job.build();
  }

  private static long hashEvent(ColumnGroupHasher hasher, int[] columns, boolean isChanged) {
    double[] values =
        Arrays.stream(columns).mapToDouble(column -> isChanged ? -1 : column).toArray();
    EventColumns event =
        EventColumns.newBuilder()
            .setStreamLengths(ByteString.copyFrom(new byte[Character.BYTES]))
            .setEventIds(ByteString.copyFrom(new byte[Long.BYTES]))
            .setLabels(ByteString.copyFrom(new byte[Double.BYTES]))
            .setFeatures(ByteString.copyFrom(LittleEndian.encodeDoubles(values)))
            .build();
    return hasher.createRowHasher(event, event).applyAsLong(0);
  }
}
