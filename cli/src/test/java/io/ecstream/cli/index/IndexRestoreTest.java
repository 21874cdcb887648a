package io.ecstream.cli.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.index.IndexSession.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One input whose cursor a restore replaces. Its {@link InputProgress} stands for a backup. */
class IndexRestoreTest implements ProducerStates {
  private static final String PRODUCER_ID = "restored";

  private InputProgress progress = new InputProgress(0, 0);
  private boolean isDeleted;

  @TempDir Path directory;

  @Test
  void keepsTheKeysOfANewerBackupThroughARunOnAnOlderOne() throws Exception {
    InputProgress olderBackup = appendRows("a");
    InputProgress newerBackup = appendRows("b");

    progress = olderBackup;
    appendRows("c");
    assertThat(listCommittedIds("a", "b", "c")).containsExactly("a", "c");

    progress = newerBackup;
    assertThat(listCommittedIds("a", "b", "c")).containsExactly("a", "b");
  }

  @Test
  void countsOnlyTheRestoredRowsOfADeletedProducerId() throws Exception {
    InputProgress backup = appendRows("a");
    appendRows("b");

    progress = backup;
    isDeleted = true;

    assertThat(listCommittedIds("a", "b")).containsExactly("a");
  }

  private InputProgress appendRows(String... eventIds) throws Exception {
    try (IndexSession session = new IndexSession(directory, this, PRODUCER_ID, _ -> {})) {
      long token = session.startRun(progress);
      session.reserveRows(createRows(progress.rowCount(), eventIds), null);
      session.recordOpening(progress);
      progress = new InputProgress(progress.rowCount() + eventIds.length, token);
      session.finishRun(progress.rowCount());
    }
    return progress;
  }

  /** Returns those of {@code eventIds} that another input would skip. */
  private List<String> listCommittedIds(String... eventIds) throws Exception {
    List<String> committedIds = new ArrayList<>();
    try (IndexSession session = new IndexSession(directory, this, "other", _ -> {})) {
      session.startRun(new InputProgress(0, 0));
      session.reserveRows(
          createRows(0, eventIds),
          (row, conflict) -> {
            assertThat(conflict.status()).isEqualTo(Conflict.Status.COMMITTED);
            committedIds.add(eventIds[(int) row.index()]);
          });
    }
    return committedIds;
  }

  private static List<Row> createRows(long firstIndex, String... eventIds) {
    List<Row> rows = new ArrayList<>();
    for (String eventId : eventIds) {
      rows.add(new Row(firstIndex + rows.size(), 0, EventKey.hashFields("s", eventId, 0), 0));
    }
    return rows;
  }

  @Override
  public @Nullable InputProgress fetchProgress(String producerId) {
    return isDeleted ? null : progress;
  }

  @Override
  public InputProgress fetchFinalProgress(String producerId) {
    return progress;
  }

  @Override
  public void fenceProducer(String producerId) {
    throw new AssertionError("every run of this test ends normally");
  }
}
