package io.ecstream.cli.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.index.IndexSession.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the real index against a model of the cluster, through seeded histories of overlapping files
 * and pipes, parallel runs, kills, edits of uncommitted rows, delayed requests and restores.
 *
 * <p>On one machine, no key is committed twice, and every refusal has a cause. With a second
 * machine, too, no row is skipped unless its key is committed.
 */
class IndexHistoryTest implements ProducerStates {
  private static final int INPUT_COUNT = 6;
  private static final int KEY_COUNT = 80;
  private static final int STEP_COUNT = 400;

  /** {@code rows} are the keys that the cursor covers, of which {@code events} were sent. */
  private record Producer(List<Integer> rows, List<Integer> events, long token) {}

  private record Request(int input, int epoch, Producer result) {}

  private static final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final List<List<Integer>> inputs = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();
  private final int[] epochs = new int[INPUT_COUNT];
  private final Queue<Request> requests = new ArrayDeque<>();
  private final List<Run> runs = new ArrayList<>();
  private final Random random = new Random(0);
  private int machineCount;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seed.count", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsEachKeyOnce(int seed) throws Exception {
    random.setSeed(new SplittableRandom(seed).nextLong());
    machineCount = seed % 4 == 3 ? 2 : 1;
    for (int input = 0; input < INPUT_COUNT; input++) {
      inputs.add(new ArrayList<>());
      producers.add(new Producer(List.of(), List.of(), 0));
      replaceUncommittedRows(input);
    }
    List<Producer> backup = List.copyOf(producers);
    for (int step = 0; step < STEP_COUNT; step++) {
      int choice = random.nextInt(100);
      int input = random.nextInt(INPUT_COUNT);
      if (choice < 12) {
        runs.add(new Run(input, random.nextInt(machineCount), random.nextInt(3) > 0));
      } else if (choice < 17 && !runs.isEmpty()) {
        runs.remove(random.nextInt(runs.size())).session.index.close();
      } else if (choice < 20) {
        replaceUncommittedRows(input);
      } else if (choice < 22) {
        backup = List.copyOf(producers);
      } else if (choice < 24) {
        killRuns();
        requests.clear();
        producers.clear();
        producers.addAll(backup);
      } else if (choice < 40) {
        commitRequest();
      } else if (!runs.isEmpty()) {
        runs.get(random.nextInt(runs.size())).advanceRun();
      }
    }
    killRuns();
    if (machineCount == 1) {
      sendEveryInput();
    }
  }

  private void sendEveryInput() throws Exception {
    for (int input = 0; input < INPUT_COUNT; input++) {
      // A delayed request may have rows from before an edit.
      fenceProducer(Integer.toString(input));
      replaceUncommittedRows(input);
      runs.add(new Run(input, 0, true));
      while (!runs.isEmpty()) {
        runs.getFirst().advanceRun();
        commitRequest();
      }
      assertThat(listCommittedKeys(-1)).containsAll(inputs.get(input));
    }
  }

  private void killRuns() throws IOException {
    while (!runs.isEmpty()) {
      runs.removeLast().session.index.close();
    }
  }

  /** Appends a window of keys, some of them repeated, to the committed rows of {@code input}. */
  private void replaceUncommittedRows(int input) {
    List<Integer> rows = new ArrayList<>(producers.get(input).rows());
    int firstKey = random.nextInt(KEY_COUNT);
    for (int offset = random.nextInt(12); offset >= 0; offset--) {
      rows.add(firstKey + offset - random.nextInt(2));
    }
    inputs.set(input, rows);
  }

  private void commitRequest() {
    Request request = requests.poll();
    if (request != null && request.epoch() == epochs[request.input()]) {
      producers.set(request.input(), request.result());
      if (machineCount == 1) {
        assertThat(request.result().events())
            .noneMatch(listCommittedKeys(request.input())::contains);
      }
    }
  }

  private Set<Integer> listCommittedKeys(int excludedInput) {
    Set<Integer> keys = new HashSet<>();
    IntStream.range(0, INPUT_COUNT)
        .filter(input -> input != excludedInput)
        .forEach(input -> keys.addAll(producers.get(input).events()));
    return keys;
  }

  @Override
  public InputProgress fetchProgress(String producerId) {
    Producer producer = producers.get(Integer.parseInt(producerId));
    return new InputProgress(producer.rows().size(), producer.token());
  }

  @Override
  public InputProgress fetchFinalProgress(String producerId) {
    throw new AssertionError("these histories delete no producer id");
  }

  @Override
  public void fenceProducer(String producerId) {
    for (int count = random.nextInt(3); count > 0; count--) {
      commitRequest();
    }
    epochs[Integer.parseInt(producerId)]++;
  }

  /** Makes the calls of produce, a few per step. */
  private final class Run {
    private final int input;
    private final String producerId;
    private final boolean skipsCommittedRows;
    private final boolean isPipe = random.nextInt(3) == 0;
    private final List<Integer> rows;
    private final IndexSession session;
    private final Set<Integer> skippedRows = new HashSet<>();
    private final long token;
    private int checkedEnd;
    private int epoch;

    /** The state after the sent requests; null until the producer id is open. */
    private @Nullable Producer sent;

    Run(int input, int machine, boolean skipsCommittedRows) throws Exception {
      this.input = input;
      this.skipsCommittedRows = skipsCommittedRows;
      producerId = Integer.toString(input);
      if (!startsWithCommittedRows(inputs.get(input))) {
        replaceUncommittedRows(input);
      }
      rows = inputs.get(input);
      session =
          new IndexSession(
              directory.resolve("machine-" + machine), IndexHistoryTest.this, producerId, _ -> {});
      InputProgress progress = fetchProgress(producerId);
      if (session.isIndexed(producerId, progress)) {
        checkedEnd = (int) progress.rowCount();
      } else {
        session.addCommittedRows(takeUncheckedRows((int) progress.rowCount()));
        session.confirmCommittedRows(progress);
      }
      token = session.startRun(progress);
    }

    void advanceRun() throws Exception {
      try {
        if (sent == null && !isPipe && checkedEnd < rows.size()) {
          checkRows(checkedEnd + 1 + random.nextInt(8));
        } else if (sent == null) {
          openProducer();
        } else if (epoch != epochs[input]) {
          exitProcess();
        } else if (sent.rows().size() < rows.size()) {
          sendRequest(sent);
        } else if (producers.get(input).equals(sent)) {
          session.finishRun(rows.size());
          exitProcess();
        }
      } catch (RefusalException _) {
        exitProcess();
      }
    }

    private void openProducer() throws Exception {
      fenceProducer(producerId);
      epoch = epochs[input];
      if (!startsWithCommittedRows(rows)) {
        throw new RefusalException();
      }
      sent = producers.get(input);
      session.reserveRows(takeUncheckedRows(sent.rows().size()), null);
      session.recordOpening(fetchProgress(producerId));
    }

    private void sendRequest(Producer previous) throws Exception {
      int endRow = Math.min(rows.size(), previous.rows().size() + 1 + random.nextInt(4));
      checkRows(endRow);
      List<Integer> events = new ArrayList<>(previous.events());
      IntStream.range(previous.rows().size(), endRow)
          .filter(row -> !skippedRows.contains(row))
          .forEach(row -> events.add(rows.get(row)));
      sent = new Producer(rows.subList(0, endRow), events, token);
      requests.add(new Request(input, epoch, sent));
    }

    private void checkRows(int endRow) throws Exception {
      session.reserveRows(takeUncheckedRows(endRow), this::handleConflict);
    }

    private void handleConflict(Row row, Conflict conflict) {
      int key = rows.get((int) row.index());
      switch (conflict.status()) {
        case COMMITTED -> assertThat(listCommittedKeys(-1)).contains(key);
        case RUNNING ->
            assertThat(runs).anyMatch(run -> run.producerId.equals(conflict.producerId()));
        case UNVERIFIED -> assertThat(machineCount).isGreaterThan(1);
      }
      if (!skipsCommittedRows || conflict.status() != Conflict.Status.COMMITTED) {
        throw new RefusalException();
      }
      skippedRows.add((int) row.index());
    }

    private List<Row> takeUncheckedRows(int endRow) {
      List<Row> batch = new ArrayList<>();
      for (; checkedEnd < Math.min(endRow, rows.size()); checkedEnd++) {
        EventKey key = EventKey.hashFields("s", rows.get(checkedEnd).toString(), 0);
        batch.add(new Row(checkedEnd, 0, key, 0));
      }
      return batch;
    }

    private boolean startsWithCommittedRows(List<Integer> keys) {
      List<Integer> committed = producers.get(input).rows();
      return keys.size() >= committed.size() && keys.subList(0, committed.size()).equals(committed);
    }

    private void exitProcess() throws IOException {
      runs.remove(this);
      session.close();
    }
  }
}
