package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the command through seeded histories of sliding exports with late labels, daily files
 * without ids, job updates of the stream, id and label columns, and lost indexes.
 *
 * <p>A run sends exactly the uncommitted rows of its file, or is refused and sends none.
 */
@Timeout(600)
@Tag("process")
class ProduceHistoryTest {
  private static final int STEP_COUNT = 24;
  private static final String SKIP = "--skip-committed";

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();
  private final Random random = new Random(0);
  private final Set<String> committedRows = new HashSet<>();
  private final Set<String> rowsWithEarlierIds = new HashSet<>();
  private final List<String> history = new ArrayList<>();

  /** Starts each name and id of this seed, since the seeds share the cluster. */
  private String prefix = "";

  private boolean hasStreamColumn;
  private String idColumn = "event_id";
  private String labelColumn = "label";
  private int labelledCount;
  private int firstValue;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seed.count", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sendsExactlyTheUncommittedRowsOrRefuses(int seed) throws Exception {
    random.setSeed(new SplittableRandom(seed).nextLong());
    prefix = "s" + seed + "_";
    firstValue = 100 * seed;
    boolean hasIds = seed % 4 != 3;
    updateJob();
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(12)) {
        case 0 -> hasStreamColumn = hasIds;
        case 1 -> idColumn = hasIds ? prefix + "box" : idColumn;
        case 2, 3 -> labelColumn = prefix + "late" + step;
        default -> {
          if (hasIds) {
            sendExport();
          } else {
            sendTimetable();
          }
          continue;
        }
      }
      updateJob();
    }
    assertThat(committedRows).isNotEmpty();
  }

  /** The events below {@link #labelledCount} have a label. */
  private void sendExport() throws Exception {
    labelledCount += random.nextInt(3);
    int firstId = Math.max(0, labelledCount - random.nextInt(5));
    StringBuilder content =
        new StringBuilder("event_id,%1$sbox,%1$shub,%2$s,%1$sx\n".formatted(prefix, labelColumn));
    Set<String> rows = new HashSet<>();
    for (int id = firstId, endId = firstId + 1 + random.nextInt(6); id < endId; id++) {
      String label = id < labelledCount ? Integer.toString(id % 2) : "";
      content.append("%1$s%2$d,%1$sb%2$d,h%3$d,%4$s,%2$d\n".formatted(prefix, id, id % 3, label));
      rows.add(id + ":" + label);
    }
    Path file = writeFile(content);
    if (!committedRows.isEmpty() && random.nextInt(4) == 0) {
      Path freshIndex = Files.createTempDirectory(directory, "index");
      sendFile(file, rows, SKIP, "--index-directory=" + freshIndex);
    }
    if (!sendFile(file, rows)) {
      // A match under only the earlier id column does not show that the current id is committed.
      boolean isAmbiguous =
          !idColumn.equals("event_id") && rows.stream().anyMatch(rowsWithEarlierIds::contains);
      assertThat(sendFile(file, rows, SKIP) || isAmbiguous).as("%s", history).isTrue();
    }
  }

  /** Each day has the same events, which only an unused column distinguishes. */
  private void sendTimetable() throws Exception {
    int day = 1 + random.nextInt(3);
    StringBuilder content = new StringBuilder("date,%s,%sx\n".formatted(labelColumn, prefix));
    Set<String> rows = new HashSet<>();
    for (int row = 0, rowCount = 1 + random.nextInt(8); row < rowCount; row++) {
      content.append("2024-03-0%d,%d,%d\n".formatted(day, row % 2, firstValue + row));
      rows.add(day + ":" + row);
    }
    Path file = writeFile(content);
    if (!sendFile(file, rows)) {
      sendFile(file, rows, SKIP);
    }
  }

  /** Returns whether the run succeeded. A second run must then succeed too, and send nothing. */
  private boolean sendFile(Path file, Set<String> rows, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("produce", config, file.toString()));
    arguments.addAll(List.of(options));
    long expectedCount = cluster.countEvents();
    CommandResult result = runCommand(arguments.toArray());
    history.add("%s%n%s%s%n".formatted(arguments, Files.readString(file), result.errors()));
    if (result.exitCode() == 0) {
      expectedCount += rows.stream().filter(row -> !committedRows.contains(row)).count();
      committedRows.addAll(rows);
      if (idColumn.equals("event_id")) {
        rowsWithEarlierIds.addAll(rows);
      }
      runSuccessfully(arguments.toArray());
    }
    assertThat(cluster.countEvents()).as("%s", history).isEqualTo(expectedCount);
    return result.exitCode() == 0;
  }

  /** Overwrites one of a few paths. */
  private Path writeFile(CharSequence content) throws IOException {
    return Files.writeString(directory.resolve(random.nextInt(3) + ".csv"), content);
  }

  private void updateJob() throws IOException {
    String job =
        "{features: [{name: %sx}], columns: {stream: %s, event_id: %s, label: %s}}"
            .formatted(prefix, hasStreamColumn ? prefix + "hub" : "stream", idColumn, labelColumn);
    history.add(job + "\n");
    Path file = Files.writeString(directory.resolve("job.yaml"), job);
    runSuccessfully("job", "update", config, "--replace-features", file);
  }
}
