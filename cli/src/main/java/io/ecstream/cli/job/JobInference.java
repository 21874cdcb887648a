package io.ecstream.cli.job;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.cli.csv.EventLayout;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.cli.csv.MissingColumnsException;
import io.ecstream.cli.csv.RowBlock;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Derives a job from a CSV: each numeric column becomes a standardized feature. */
final class JobInference {
  private static final int BLOCK_ROW_COUNT = 500;

  private record BlockProfile(long rowCount, ColumnStatistics labels, List<ColumnProfile> columns) {
    BlockProfile mergeProfile(BlockProfile later) {
      return new BlockProfile(
          rowCount + later.rowCount,
          labels.mergeStatistics(later.labels),
          IntStream.range(0, columns.size())
              .mapToObj(index -> columns.get(index).mergeProfile(later.columns.get(index)))
              .toList());
    }
  }

  private final CsvHeader header;
  private final CsvOptions options;
  private final Loss loss;
  private final PrintWriter errors;
  private final InputColumns columnNames;
  private final EventLayout layout;
  private final int[] includedColumns;
  private final int[] candidateColumns;

  private JobInference(
      CsvHeader header, CsvOptions options, JobInferenceOptions choices, PrintWriter errors) {
    this.header = header;
    this.options = options;
    this.loss = choices.loss;
    this.errors = errors;
    this.columnNames = choices.getColumns();
    this.layout = EventLayout.findColumns(header, columnNames);
    this.includedColumns = header.getColumns(choices.includedNames);
    Set<Integer> excludedColumns = new HashSet<>();
    layout.listIndexes().forEach(excludedColumns::add);
    // The default names are reserved even if other columns have their roles.
    EventLayout.findColumns(header, InputColumns.DEFAULTS)
        .listIndexes()
        .forEach(excludedColumns::add);
    Arrays.stream(header.getColumns(choices.excludedNames)).forEach(excludedColumns::add);
    this.candidateColumns =
        IntStream.range(0, header.names().size())
            .filter(column -> !excludedColumns.contains(column))
            .toArray();
  }

  /** Reads all of {@code file}, and prints progress and notes on unusual columns to errors. */
  static InferredJob inferJob(
      Path file, CsvOptions options, JobInferenceOptions choices, PrintWriter errors)
      throws IOException, InterruptedException {
    try (CsvInput input = openInput(file, options, choices.getColumns())) {
      JobInference inference = new JobInference(input.getHeader(), options, choices, errors);
      BlockProfile profile = inference.profileColumns(input);
      if (inference.layout.label() < 0) {
        errors.println(
            "note: there is no column 'label'; if another column is the label, pass --label-column");
      }
      return new InferredJob(inference.createJob(profile), profile.rowCount());
    }
  }

  private static CsvInput openInput(Path file, CsvOptions options, InputColumns names)
      throws IOException {
    try {
      return CsvInput.open(file, options, header -> listRequiredNames(header, names));
    } catch (MissingColumnsException e) {
      throw new CsvException(
          e.getMessage()
              + ". Name the column to predict with --label-column; --id-column and --stream-column are optional");
    }
  }

  /** Returns the names that the user gave, and the label unless the header has an event_id. */
  private static List<String> listRequiredNames(CsvHeader header, InputColumns names) {
    InputColumns defaults = InputColumns.DEFAULTS;
    List<String> requiredNames =
        new ArrayList<>(List.of(names.stream(), names.eventId(), names.label()));
    requiredNames.remove(defaults.stream());
    requiredNames.remove(defaults.eventId());
    if (header.findColumn(defaults.eventId()) >= 0) {
      requiredNames.remove(defaults.label());
    }
    return requiredNames;
  }

  private BlockProfile profileColumns(CsvInput input) throws InterruptedException {
    BlockProfile total =
        new BlockProfile(
            0,
            ColumnStatistics.EMPTY,
            Collections.nCopies(candidateColumns.length, ColumnProfile.EMPTY));
    int[] numberColumns =
        IntStream.concat(Arrays.stream(candidateColumns), IntStream.of(layout.label()))
            .filter(column -> column >= 0)
            .toArray();
    try (ProgressReporter progress = new ProgressReporter(errors, "rows read");
        BlockPipeline<BlockProfile> blocks =
            input.parseBlocks(BLOCK_ROW_COUNT, layout, numberColumns, this::profileBlock)) {
      for (BlockProfile block = blocks.takeBlock(); block != null; block = blocks.takeBlock()) {
        total = total.mergeProfile(block);
        progress.addCount(block.rowCount());
      }
      if (progress.getCount() == 0) {
        throw new CsvException(
            header.inputName() + " has no rows, so offsets and scales cannot be computed");
      }
    }
    return total;
  }

  private BlockProfile profileBlock(RowBlock block) {
    List<ColumnProfile.Collector> collectors =
        Arrays.stream(candidateColumns)
            .mapToObj(column -> new ColumnProfile.Collector(column, block.getMaxRowCount()))
            .toList();
    DoubleStream.Builder labels = DoubleStream.builder();
    block.forEachRow(
        row -> {
          checkEventId(row);
          labels.add(readLabel(row));
          for (ColumnProfile.Collector collector : collectors) {
            collector.addRow(row);
          }
        });
    double[] presentLabels = labels.build().filter(Double::isFinite).toArray();
    return new BlockProfile(
        block.getMaxRowCount(),
        ColumnStatistics.computeStatistics(presentLabels, presentLabels.length),
        collectors.stream().map(ColumnProfile.Collector::toProfile).toList());
  }

  /** Fails for an id that {@code produce} would refuse. */
  private void checkEventId(CsvRow row) {
    if (layout.eventId() >= 0) {
      IdParser.findTextId(row, layout.eventId());
    }
  }

  private double readLabel(CsvRow row) {
    double label = options.readLabel(row, layout.label());
    if (loss == Loss.LOGISTIC && !Double.isNaN(label) && label != 0 && Math.abs(label) != 1) {
      throw row.createException(
          layout.label(), "is not 0, 1 or empty; to predict a quantity, pass --loss squared");
    }
    return label;
  }

  /**
   * AdaGrad shrinks the steps of a feature that outgrows its scale in later data, where SGD
   * diverges. Its steps have the unit of the margin, so the squared loss needs the labels' mean and
   * deviation. journal/derived-job.md has the measurements.
   */
  private Job createJob(BlockProfile profile) {
    List<Feature> features = createFeatures(profile.columns());
    Job defaults = Job.withDefaults(features);
    ColumnStatistics labels = profile.labels();
    double marginScale = loss == Loss.SQUARED && labels.deviation() > 0 ? labels.deviation() : 1;
    OptimizerSettings.Type type = OptimizerSettings.Type.ADAGRAD;
    return new Job(
        features,
        defaults.initialWeights(),
        loss == Loss.SQUARED ? labels.mean() : defaults.initialIntercept(),
        loss,
        new OptimizerSettings(
            type,
            type.getDefaultLearningRate() * marginScale,
            0,
            0,
            defaults.optimizer().gradientClip()),
        defaults.maxBatchEvents(),
        columnNames);
  }

  private List<Feature> createFeatures(List<ColumnProfile> profiles) {
    FeatureInference inference = new FeatureInference(header, includedColumns, errors);
    List<Feature> features = new ArrayList<>();
    for (int index = 0; index < profiles.size(); index++) {
      inference
          .createFeature(candidateColumns[index], profiles.get(index))
          .ifPresent(features::add);
    }
    if (features.isEmpty()) {
      throw new CsvException(header.inputName() + " has no numeric column to use as a feature");
    }
    return features;
  }
}
