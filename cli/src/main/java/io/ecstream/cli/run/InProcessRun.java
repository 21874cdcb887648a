package io.ecstream.cli.run;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.JobSelection;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.csv.TimeRanges;
import io.ecstream.cli.job.ScalingCheck;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.UnknownCategoryReporter;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.ResultBatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs jobs that differ only in their optimizers, in one pass over a CSV and with no cluster. */
record InProcessRun(List<Job> jobs, LabelDelay delay, CsvOptions csvOptions, PrintWriter errors) {
  private static final int TARGET_BLOCK_VALUES = 80_000;

  @SuppressWarnings("ArrayRecordComponent")
  private record TimedEvents(EventColumns events, double[] epochSeconds) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Block(TimedEvents input, ByteBuffer standardizedRows, long[] eventHashes) {}

  /**
   * Adds each event to {@code labels}, and writes the results of the first job to {@code writer}.
   */
  List<JobOutcome> processFile(
      InputSource file, LabelCollector labels, @Nullable ResultCsvWriter writer)
      throws IOException, InterruptedException {
    JobDescription description = describeBlocks(jobs.getFirst());
    Learner learner = new Learner(jobs.getFirst());
    ScalingCheck scalingCheck = new ScalingCheck(description, errors);
    UnknownCategoryReporter unknownCategories =
        new UnknownCategoryReporter(description, warning -> errors.println("warning: " + warning));
    DoubleSummaryStatistics times = new DoubleSummaryStatistics();
    List<DelayedLabelRun> runs = jobs.stream().map(job -> new DelayedLabelRun(job, delay)).toList();
    try (EventCsvReader reader =
            EventCsvReader.open(file, csvOptions, _ -> new JobSelection(description, description));
        BlockPipeline<Block> blocks =
            new BlockPipeline<>(() -> readEvents(reader), input -> prepareBlock(input, learner));
        ProgressReporter progress = new ProgressReporter(errors, "events scored")) {
      for (Block next = blocks.takeBlock(); next != null; next = blocks.takeBlock()) {
        Block block = next;
        EventColumns events = block.input().events();
        scalingCheck.addEvents(events);
        unknownCategories.addEvents(events);
        Arrays.stream(block.input().epochSeconds()).filter(Double::isFinite).forEach(times);
        labels.addEvents(events, block.eventHashes());
        List<List<ResultBatch>> results =
            runs.parallelStream()
                .map(
                    run ->
                        run.processEvents(
                            events, block.standardizedRows(), block.input().epochSeconds()))
                .toList();
        if (writer != null) {
          writeResults(writer, events, results.getFirst());
        }
        progress.addCount(Columns.countEvents(events));
      }
    }
    if (TimeRanges.holdsDateSerials(times.getMin(), times.getMax())) {
      throw new IllegalArgumentException(
          "--time-column has values from %s to %s, which can be a spreadsheet's date serials or seconds; save it as Unix times, or in a form such as 2024-05-31 14:00:00"
              .formatted(times.getMin(), times.getMax()));
    }
    scalingCheck.finishCheck();
    unknownCategories.finishInput();
    return runs.stream().map(DelayedLabelRun::finishRun).toList();
  }

  private static @Nullable TimedEvents readEvents(EventCsvReader reader)
      throws InterruptedException {
    EventColumns events = reader.readEvents();
    return events == null ? null : new TimedEvents(events, reader.getEpochSeconds());
  }

  private static Block prepareBlock(TimedEvents input, Learner learner) {
    ByteBuffer rows = ByteBuffer.wrap(input.events().getFeatures().toByteArray());
    learner.standardizeRows(rows);
    return new Block(input, rows, LabelCollector.hashEvents(input.events()));
  }

  /** Makes the reader return blocks of whole micro-batches. */
  private static JobDescription describeBlocks(Job job) {
    int batchCount =
        Math.ceilDiv(TARGET_BLOCK_VALUES, job.getBatchEventLimit() * job.getFeatureCount());
    return JobDescriptions.describeJob(job).toBuilder()
        .setMaxRequestEvents(batchCount * job.getBatchEventLimit())
        .build();
  }

  private static void writeResults(
      ResultCsvWriter writer, EventColumns events, List<ResultBatch> batches) {
    EventView view = new EventView(events);
    int row = 0;
    for (ResultBatch batch : batches) {
      writer.writeResults(batch, view, row, Columns.countResults(batch));
      row += Columns.countResults(batch);
    }
  }
}
