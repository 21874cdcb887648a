package io.ecstream.cli.job;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.RowBlock;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives a job from a CSV: each numeric column becomes a standardized feature. */
final class JobInference {
  private static final int BLOCK_ROW_COUNT = 500;

  private record BlockProfile(int rowCount, List<ColumnProfile> columns) {}

  private final CsvHeader header;
  private final Loss loss;
  private final PrintWriter errors;
  private final int labelColumn;
  private final int[] candidateColumns;

  private JobInference(
      CsvHeader header, Loss loss, List<String> excludedNames, PrintWriter errors) {
    this.header = header;
    this.loss = loss;
    this.errors = errors;
    this.labelColumn = header.findColumn(EventCsvReader.LABEL);
    Set<Integer> excludedColumns = new HashSet<>();
    Arrays.stream(header.getColumns(EventCsvReader.REQUIRED_COLUMNS)).forEach(excludedColumns::add);
    Arrays.stream(header.getColumns(excludedNames)).forEach(excludedColumns::add);
    excludedColumns.add(header.findColumn(EventCsvReader.SAMPLE_WEIGHT));
    this.candidateColumns =
        IntStream.range(0, header.names().size())
            .filter(column -> !excludedColumns.contains(column))
            .toArray();
  }

  /** Reads all of {@code file}, and prints progress and notes on unusual columns to errors. */
  static Job inferJob(
      Path file, CsvOptions options, Loss loss, List<String> excludedNames, PrintWriter errors)
      throws IOException, InterruptedException {
    try (CsvInput input = CsvInput.open(file, options, EventCsvReader.REQUIRED_COLUMNS)) {
      JobInference inference = new JobInference(input.getHeader(), loss, excludedNames, errors);
      return inference.createJob(inference.profileColumns(input));
    }
  }

  private List<ColumnProfile> profileColumns(CsvInput input) throws InterruptedException {
    List<ColumnProfile> profiles =
        new ArrayList<>(Collections.nCopies(candidateColumns.length, ColumnProfile.EMPTY));
    int[] numberColumns =
        IntStream.concat(Arrays.stream(candidateColumns), IntStream.of(labelColumn)).toArray();
    try (ProgressReporter progress = new ProgressReporter(errors, "rows read");
        BlockPipeline<BlockProfile> blocks =
            input.parseBlocks(BLOCK_ROW_COUNT, numberColumns, this::profileBlock)) {
      for (BlockProfile block = blocks.takeBlock(); block != null; block = blocks.takeBlock()) {
        for (int index = 0; index < profiles.size(); index++) {
          profiles.set(index, profiles.get(index).mergeProfile(block.columns().get(index)));
        }
        progress.addCount(block.rowCount());
      }
      if (progress.getCount() == 0) {
        throw new CsvException(
            header.inputName() + " has no rows, so offsets and scales cannot be computed");
      }
    }
    return profiles;
  }

  private BlockProfile profileBlock(RowBlock block) {
    List<ColumnProfile.Collector> collectors =
        Arrays.stream(candidateColumns)
            .mapToObj(column -> new ColumnProfile.Collector(column, block.getMaxRowCount()))
            .toList();
    block.forEachRow(
        row -> {
          checkLabel(row);
          for (ColumnProfile.Collector collector : collectors) {
            collector.addRow(row);
          }
        });
    return new BlockProfile(
        block.getMaxRowCount(),
        collectors.stream().map(ColumnProfile.Collector::toProfile).toList());
  }

  private void checkLabel(CsvRow row) {
    double label = row.getNumber(labelColumn);
    if (loss == Loss.LOGISTIC && !Double.isNaN(label) && label != 0 && Math.abs(label) != 1) {
      throw row.createException(
          labelColumn, "is not 0, 1 or empty; to predict a quantity, pass --loss squared");
    }
  }

  private Job createJob(List<ColumnProfile> profiles) {
    List<Feature> features = new ArrayList<>();
    for (int index = 0; index < profiles.size(); index++) {
      createFeature(candidateColumns[index], profiles.get(index)).ifPresent(features::add);
    }
    if (features.isEmpty()) {
      throw new CsvException(header.inputName() + " has no numeric column to use as a feature");
    }
    Job defaults = Job.withDefaults(features);
    return new Job(
        features,
        defaults.initialWeights(),
        defaults.initialIntercept(),
        loss,
        defaults.optimizer(),
        defaults.maxBatchEvents());
  }

  private Optional<Feature> createFeature(int column, ColumnProfile profile) {
    String name = header.names().get(column);
    ColumnStatistics numbers = profile.numbers();
    if (name.isEmpty()) {
      if (numbers.count() + profile.textCount() > 0) {
        errors.printf("note: column %d has no name and is not a feature%n", column + 1);
      }
      return Optional.empty();
    }
    CsvException textFault = profile.firstTextFault();
    if (textFault != null && profile.textCount() > numbers.count()) {
      errors.printf("note: column '%s' holds text and is not a feature%n", name);
      return Optional.empty();
    }
    if (textFault != null) {
      throw new CsvException(
          "%s, or pass --exclude '%s' if the column is not a feature"
              .formatted(textFault.getMessage(), name));
    }
    header.checkEncoding(column);
    header.findColumn(name); // Fails for a repeated name.
    if (numbers.deviation() == 0) {
      errors.printf(
          "note: column '%s' is %s; its scale is 1%n",
          name, numbers.count() == 0 ? "empty" : "constant");
      return Optional.of(new Feature(name, numbers.mean(), 1));
    }
    return Optional.of(new Feature(name, numbers.mean(), numbers.deviation()));
  }
}
