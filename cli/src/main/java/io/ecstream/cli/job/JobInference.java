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
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.MissingColumnsException;
import io.ecstream.cli.csv.TotalsCaptions;
import io.ecstream.cli.csv.TotalsSumCheck;
import io.ecstream.cli.csv.TotalsSumCheck.TotalsRow;
import io.ecstream.cli.csv.UnparsedRows;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelValues;
import io.ecstream.core.model.Loss;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives a job from a CSV: numeric columns are standardized, and text columns are hashed. */
final class JobInference {
  private static final int BLOCK_ROW_COUNT = 500;

  /** Of a pipe, which cannot be read again, every column is counted. That takes about 1 MB each. */
  private static final int MAX_COUNTED_PIPE_COLUMNS = 256;

  /**
   * The squared loss uses {@code labels}, and the logistic loss uses {@code classes}. The keys of
   * {@code categories} are header indexes, as are {@code uncountedColumns}, whose values some block
   * has not counted.
   */
  private record BlockProfile(
      long rowCount,
      ColumnStatistics labels,
      LabelProfile classes,
      List<ColumnProfile> columns,
      Map<Integer, CategoryCounts> categories,
      BitSet uncountedColumns) {
    BlockProfile mergeProfile(BlockProfile later) {
      classes.addProfile(later.classes);
      uncountedColumns.or(later.uncountedColumns);
      later.categories.forEach(
          (column, counts) -> categories.merge(column, counts, CategoryCounts::addCounts));
      return new BlockProfile(
          rowCount + later.rowCount,
          labels.mergeStatistics(later.labels),
          classes,
          IntStream.range(0, columns.size())
              .mapToObj(index -> columns.get(index).mergeProfile(later.columns.get(index)))
              .toList(),
          categories,
          uncountedColumns);
    }
  }

  private record ParsedBlock(BlockProfile profile, TotalsSumCheck.Block sums) {}

  private final CsvHeader header;
  private final CsvOptions options;
  private final Loss loss;
  private final PrintWriter errors;
  private final InputColumns columnNames;
  private final EventLayout layout;
  private final List<String> namedLabelValues;
  private final LabelInference labelInference;
  private final FeatureInference featureInference;
  private final int[] candidateColumns;

  private JobInference(
      CsvHeader header, CsvOptions options, JobInferenceOptions choices, PrintWriter errors) {
    this.header = header;
    this.options = options;
    this.loss = choices.loss;
    this.errors = errors;
    this.columnNames = choices.getColumns();
    this.layout = EventLayout.findColumns(header, columnNames);
    if (layout.label() >= 0) {
      header.checkLabelName(layout.label());
    }
    this.namedLabelValues = choices.listLabelValues();
    this.labelInference =
        new LabelInference(header, layout.label(), choices.negativeLabel, choices.positiveLabel);
    this.featureInference = new FeatureInference(header, layout.stream(), choices, errors);
    Set<Integer> excludedColumns = new HashSet<>();
    layout.listIndexes().forEach(excludedColumns::add);
    // The default names are reserved even if other columns have their roles.
    EventLayout.findColumns(header, InputColumns.DEFAULTS)
        .listIndexes()
        .forEach(excludedColumns::add);
    if (featureInference.isDeclaredCategorical(layout.stream())) {
      excludedColumns.remove(layout.stream());
    }
    Arrays.stream(header.getColumns(choices.excludedNames)).forEach(excludedColumns::add);
    checkCandidates("--include", choices.includedNames, excludedColumns);
    checkCandidates("--hashed", choices.listHashedNames(), excludedColumns);
    checkCandidates("--categorical", choices.categoricalNames, excludedColumns);
    this.candidateColumns =
        IntStream.range(0, header.names().size())
            .filter(column -> !excludedColumns.contains(column))
            .toArray();
  }

  private void checkCandidates(String option, List<String> names, Set<Integer> excludedColumns) {
    for (int column : header.getColumns(names)) {
      if (excludedColumns.contains(column)) {
        throw new IllegalArgumentException(
            "%s '%s' has no effect, because --exclude names the column or it has another role; omit it"
                .formatted(option, header.names().get(column)));
      }
    }
  }

  /** Reads all of {@code file}, and prints progress and notes on unusual columns to errors. */
  static InferredJob inferJob(
      InputSource file, CsvOptions options, JobInferenceOptions choices, PrintWriter errors)
      throws IOException, InterruptedException {
    try (CsvInput input = openInput(file, options, choices.getColumns())) {
      JobInference inference = new JobInference(input.getHeader(), options, choices, errors);
      BlockProfile profile = inference.profileColumns(input, inference.selectCountedColumns(input));
      BitSet incompleteColumns = inference.findIncompleteColumns(profile);
      if (!incompleteColumns.isEmpty()) {
        inference.requireRegularFile(input, incompleteColumns.nextSetBit(0));
        try (CsvInput repeatedInput =
            input.reopenInput(header -> listRequiredNames(header, choices.getColumns()))) {
          profile = inference.profileColumns(repeatedInput, incompleteColumns);
        }
      }
      if (inference.layout.label() < 0) {
        errors.println(
            "note: there is no column 'label'; if another column is the label, pass --label-column");
      }
      return new InferredJob(
          inference.createJob(profile),
          profile.rowCount(),
          inference.featureInference.listUnusedTextColumns());
    }
  }

  private static CsvInput openInput(InputSource file, CsvOptions options, InputColumns names)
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

  private BitSet selectCountedColumns(CsvInput input) {
    BitSet columns = new BitSet();
    if (!input.isRegularFile() && candidateColumns.length <= MAX_COUNTED_PIPE_COLUMNS) {
      Arrays.stream(candidateColumns).forEach(columns::set);
    }
    return columns;
  }

  /** Returns the columns of categories that looked numeric in some block. */
  private BitSet findIncompleteColumns(BlockProfile profile) {
    BitSet columns = new BitSet();
    for (int index = 0; index < candidateColumns.length; index++) {
      int column = candidateColumns[index];
      columns.set(
          column,
          profile.uncountedColumns().get(column)
              && featureInference.holdsCategories(column, profile.columns().get(index)));
    }
    return columns;
  }

  private void requireRegularFile(CsvInput input, int column) {
    if (!input.isRegularFile()) {
      throw new CsvException(
          "%1$s: column '%2$s' has categories that look like numbers, and counting them in more than %3$d columns needs a second pass; save the input as a file, or pass --categorical '%2$s'"
              .formatted(header.inputName(), header.names().get(column), MAX_COUNTED_PIPE_COLUMNS));
    }
  }

  /** Counts the values of {@code countedColumns} in every block, even one with only numbers. */
  private BlockProfile profileColumns(CsvInput input, BitSet countedColumns)
      throws InterruptedException {
    BlockProfile total =
        new BlockProfile(
            0,
            ColumnStatistics.EMPTY,
            new LabelProfile(),
            Collections.nCopies(candidateColumns.length, ColumnProfile.EMPTY),
            new HashMap<>(),
            new BitSet());
    int[] numberColumns =
        IntStream.concat(Arrays.stream(candidateColumns), IntStream.of(layout.label()))
            .filter(column -> column >= 0 && !featureInference.isDeclaredCategorical(column))
            .toArray();
    TotalsSumCheck sumCheck =
        new TotalsSumCheck(
            header,
            Stream.concat(
                    Arrays.stream(candidateColumns).mapToObj(header.names()::get),
                    Stream.of(columnNames.label()))
                .toList());
    try (ProgressReporter progress = new ProgressReporter(errors, "rows read");
        BlockPipeline<ParsedBlock> blocks =
            input.parseBlocks(
                BLOCK_ROW_COUNT,
                layout,
                numberColumns,
                block -> profileBlock(block, countedColumns))) {
      for (ParsedBlock block = blocks.takeBlock(); block != null; block = blocks.takeBlock()) {
        List<TotalsRow> totalsRows = sumCheck.addBlock(block.sums());
        if (!totalsRows.isEmpty()) {
          throw totalsRows.getFirst().createException(header.inputName());
        }
        total = total.mergeProfile(block.profile());
        labelInference.checkValues(total.classes().listValues());
        progress.addCount(block.profile().rowCount());
      }
      Optional<TotalsRow> totalsRow = sumCheck.findLeadingRow().or(sumCheck::findTrailingRow);
      if (totalsRow.isPresent()) {
        throw totalsRow.get().createException(header.inputName());
      }
      if (progress.getCount() == 0) {
        throw new CsvException(
            header.inputName() + " has no rows, so offsets and scales cannot be computed");
      }
    }
    return total;
  }

  private ParsedBlock profileBlock(UnparsedRows block, BitSet countedColumns) {
    List<ColumnProfile.Collector> collectors =
        Arrays.stream(candidateColumns)
            .mapToObj(column -> new ColumnProfile.Collector(column, block.getMaxRowCount()))
            .toList();
    DoubleStream.Builder labels = DoubleStream.builder();
    LabelProfile.Collector classes = new LabelProfile.Collector(layout, options, namedLabelValues);
    double[] numbers = new double[candidateColumns.length + 1];
    TotalsCaptions captions = new TotalsCaptions();
    TotalsSumCheck.Block sums = new TotalsSumCheck.Block(layout.eventId() >= 0);
    block.forEachRow(
        row -> {
          checkIdAndCaption(row, captions);
          if (loss == Loss.LOGISTIC) {
            classes.addRow(row);
          } else {
            numbers[candidateColumns.length] = options.readLabel(row, layout);
            labels.add(numbers[candidateColumns.length]);
          }
          for (int index = 0; index < candidateColumns.length; index++) {
            numbers[index] =
                featureInference.isDeclaredCategorical(candidateColumns[index])
                    ? Double.NaN
                    : collectors.get(index).addRow(row);
          }
          if (options.refusesTotalsRows()) {
            sums.addRow(row, numbers);
          }
        });
    List<ColumnProfile> columns =
        collectors.stream().map(ColumnProfile.Collector::toProfile).toList();
    double[] presentLabels = labels.build().filter(Double::isFinite).toArray();
    Map<Integer, CategoryCounts> categories = countCategories(block, columns, countedColumns);
    BitSet uncountedColumns = new BitSet();
    Arrays.stream(candidateColumns)
        .filter(column -> !categories.containsKey(column))
        .forEach(uncountedColumns::set);
    BlockProfile profile =
        new BlockProfile(
            block.getMaxRowCount(),
            ColumnStatistics.computeStatistics(presentLabels, presentLabels.length),
            classes.toProfile(),
            columns,
            categories,
            uncountedColumns);
    return new ParsedBlock(profile, sums);
  }

  /** A second pass, which spares the numeric columns the cost of a string for each value. */
  private Map<Integer, CategoryCounts> countCategories(
      UnparsedRows block, List<ColumnProfile> columns, BitSet countedColumns) {
    Map<Integer, CategoryCounts> countsByColumn = new HashMap<>();
    for (int index = 0; index < candidateColumns.length; index++) {
      if (countedColumns.get(candidateColumns[index])
          || featureInference.mayHoldCategories(candidateColumns[index], columns.get(index))) {
        countsByColumn.put(candidateColumns[index], new CategoryCounts());
      }
    }
    if (!countsByColumn.isEmpty()) {
      block.forEachRow(
          row -> countsByColumn.forEach((column, counts) -> counts.addField(row, column)));
    }
    return countsByColumn;
  }

  /** Fails for an id or a caption of totals that {@code produce} would refuse. */
  private void checkIdAndCaption(CsvRow row, TotalsCaptions captions) {
    if (layout.eventId() >= 0) {
      IdParser.findTextId(row, layout.eventId());
      CsvException idFault = IdParser.findFault(row, layout.eventId());
      if (idFault != null) {
        throw idFault;
      }
    }
    CsvException fault =
        options.refusesTotalsRows() ? captions.findFault(row, layout.eventId()) : null;
    if (fault != null) {
      throw fault;
    }
  }

  private Job createJob(BlockProfile profile) {
    List<LabelProfile.Value> values = profile.classes().listValues();
    LabelValues classes = labelInference.selectValues(values, errors);
    for (int index = 0; index < candidateColumns.length; index++) {
      int column = candidateColumns[index];
      featureInference.addColumn(
          column,
          profile.columns().get(index),
          profile.categories().getOrDefault(column, new CategoryCounts()));
    }
    List<Feature> features = featureInference.selectFeatures(profile.rowCount());
    if (features.isEmpty()) {
      throw new CsvException(
          header.inputName()
              + " has no numeric column, and no text column with a frequent value, to use as a feature");
    }
    TrainingDefaults defaults = new TrainingDefaults(features, featureInference.getSquareSum());
    Job job =
        loss == Loss.SQUARED
            ? defaults.createSquaredJob(profile.labels())
            : defaults.createLogisticJob(LabelInference.sumClassWeights(values, classes));
    return job.withHashing(
            new HashSettings(
                featureInference.selectCrosses(profile.rowCount()), HashSettings.DEFAULTS.bits()))
        .withColumns(columnNames.withLabelValues(classes));
  }
}
