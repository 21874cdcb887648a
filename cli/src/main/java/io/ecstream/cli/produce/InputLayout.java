package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.EventLayout;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.JobSelection;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.csv.RowIdentityParser;
import io.ecstream.cli.index.ColumnNames;
import io.ecstream.cli.index.IdSpellings;
import io.ecstream.cli.index.KeyForm;
import io.ecstream.cli.produce.AddedFeatureDigest.AddedFeature;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feature columns with which one input is parsed, sent and hashed.
 *
 * <p>Of the cluster's jobs whose features the input has, the newest is sent. The oldest is hashed
 * for the default producer id and the cursor: no job update changes which one that is, so an input
 * resumes across job updates, even if it has gained columns. The cursor has a second hash, of the
 * features that the other jobs added.
 */
final class InputLayout {
  final JobDescription parsedJob;
  final JobDescription sentJob;

  /** The features of the latest job that are not sent. */
  final List<String> missingNames;

  /** The parsed features that the oldest job lacks, in the order of their addition. */
  final List<AddedFeature> addedFeatures = new ArrayList<>();

  /** The features epochs of the jobs whose features the input has, ascending. */
  final List<Integer> epochs;

  private final CsvHeader header;
  private final FeatureMapping sentMapping;
  private final FeatureMapping hashedMapping;
  private final JobDescription hashedJob;

  /** The result of {@link #listLayouts} that has this layout. */
  private List<InputLayout> inputLayouts = List.of(this);

  private List<InputLayout> otherLayouts = List.of();
  private @Nullable EventLayout fieldColumns;
  private @Nullable ColumnNames columnNames;

  /** {@code jobs} has one job for each list of column names that the cluster has had, in order. */
  private InputLayout(CsvHeader header, List<JobDescription> jobs) {
    List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
    this.header = header;
    sentJob = matches.getLast();
    parsedJob = InputFeatures.mergeFeatures(matches);
    sentMapping = InputFeatures.mapFeatures(parsedJob, sentJob);
    hashedJob = matches.getFirst();
    hashedMapping = InputFeatures.mapFeatures(parsedJob, hashedJob);
    epochs = matches.stream().map(job -> Math.toIntExact(job.getFeaturesEpoch())).toList();
    Set<Integer> knownIndexes = new HashSet<>();
    for (JobDescription job : matches) {
      FeatureMapping mapping = InputFeatures.mapFeatures(parsedJob, job);
      for (int feature = 0; feature < job.getFeaturesCount(); feature++) {
        int index = mapping.findSourceIndex(feature);
        if (knownIndexes.add(index) && job.getFeaturesEpoch() > epochs.getFirst()) {
          addedFeatures.add(new AddedFeature(index, Math.toIntExact(job.getFeaturesEpoch())));
        }
      }
    }
    Set<String> sentNames = Set.copyOf(InputFeatures.listNames(sentJob));
    missingNames =
        InputFeatures.listNames(jobs.getLast()).stream()
            .filter(name -> !sentNames.contains(name))
            .toList();
  }

  static EventCsvReader openReader(InputSource file, CsvOptions options, List<JobDescription> jobs)
      throws IOException {
    return EventCsvReader.open(
        file, options, header -> new InputLayout(header, jobs).getJobSelection());
  }

  /** Reads the regular file of {@code reader} once more, with these columns. */
  EventCsvReader reopenReader(EventCsvReader reader) throws IOException {
    return reader.reopenReader(getJobSelection());
  }

  void selectColumns(EventCsvReader reader) {
    reader.replaceJob(getJobSelection());
  }

  private JobSelection getJobSelection() {
    return new JobSelection(parsedJob, sentJob);
  }

  /**
   * Returns a layout for each set of stream, id and label columns that the input can be read with,
   * newest first. A job update can move these to other columns, but a cursor covers the earlier
   * ones.
   */
  static List<InputLayout> listLayouts(CsvHeader header, List<JobDescription> jobs) {
    List<InputLayout> layouts = new ArrayList<>(List.of(new InputLayout(header, jobs)));
    Set<InputColumns> knownNames =
        new HashSet<>(Set.of(JobDescriptions.getColumns(layouts.getFirst().parsedJob)));
    for (int count = jobs.size() - 1; count > 0; count--) {
      try {
        InputColumns names =
            JobDescriptions.getColumns(
                InputFeatures.findMatchingJobs(header, jobs.subList(0, count)).getLast());
        if (knownNames.add(names)) {
          EventLayout.findColumns(header, names);
          layouts.add(
              new InputLayout(
                  header,
                  jobs.stream().map(job -> JobDescriptions.replaceColumns(job, names)).toList()));
        }
      } catch (CsvException _) {
        // The input is invalid under these names, so it was not sent with them.
      }
    }
    for (InputLayout layout : layouts) {
      List<InputLayout> others = new ArrayList<>();
      for (InputLayout other : layouts) {
        if (!other.hasSameFieldColumns(layout)
            && others.stream().noneMatch(other::hasSameFieldColumns)) {
          others.add(other);
        }
      }
      layout.inputLayouts = layouts;
      layout.otherLayouts = others;
    }
    return layouts;
  }

  /** Returns one layout for each other set of stream, id and label columns that the input has. */
  List<InputLayout> getOtherLayouts() {
    return otherLayouts;
  }

  /** Returns this layout or one of {@link #getOtherLayouts}: that with the columns of the job. */
  InputLayout getCurrentLayout() {
    return findEquivalentLayout(inputLayouts.getFirst());
  }

  /** Like {@link #getCurrentLayout}, but prefers the column names of {@code cursor}. */
  InputLayout findSentLayout(InputCursor cursor) {
    InputCursor.ColumnState columns = cursor.columns();
    return findEquivalentLayout(
        inputLayouts.stream()
            .filter(layout -> columns != null && columns.namesHash() == layout.hashColumnNames())
            .findFirst()
            .orElse(inputLayouts.getFirst()));
  }

  private InputLayout findEquivalentLayout(InputLayout layout) {
    return otherLayouts.stream().filter(layout::hasSameFieldColumns).findFirst().orElse(this);
  }

  /**
   * Makes {@code reader} return the keys under the other layouts, and the hashes of {@code
   * comparedColumns} and {@code textColumns}.
   */
  void selectIdentities(EventCsvReader reader, int[] comparedColumns, int[] textColumns) {
    if (comparedColumns.length > 0 || textColumns.length > 0 || !otherLayouts.isEmpty()) {
      List<EventLayout> layouts = otherLayouts.stream().map(InputLayout::findFieldColumns).toList();
      reader.setIdentityParser(
          new RowIdentityParser(comparedColumns, textColumns, layouts, reader.getLabelParser())
              ::parseRow);
    }
  }

  /**
   * Returns the columns whose values the hashed events do not determine. That includes a column of
   * categories, since all unknown ones give the same features.
   */
  int[] listUnhashedColumns() {
    EventLayout fields = findFieldColumns();
    Set<Integer> hashedColumns =
        Stream.concat(
                Stream.of(fields.stream(), fields.eventId(), fields.label(), fields.sampleWeight()),
                hashedJob.getFeaturesList().stream()
                    .filter(feature -> feature.getIsHashed() || !JobDescriptions.isText(feature))
                    .map(feature -> header.findColumn(JobDescriptions.getColumnName(feature))))
            .collect(Collectors.toSet());
    return IntStream.range(0, header.names().size())
        .filter(column -> !hashedColumns.contains(column))
        .toArray();
  }

  /** Like {@link #listUnhashedColumns}, without the columns of categories. */
  IntStream streamUnusedColumns() {
    Set<Integer> featureColumns =
        hashedJob.getFeaturesList().stream()
            .map(feature -> header.findColumn(JobDescriptions.getColumnName(feature)))
            .collect(Collectors.toSet());
    return Arrays.stream(listUnhashedColumns()).filter(column -> !featureColumns.contains(column));
  }

  /** Returns the stream and id columns that the input has. */
  IntStream streamKeyColumns() {
    EventLayout fields = findFieldColumns();
    return IntStream.of(fields.stream(), fields.eventId()).filter(column -> column >= 0).distinct();
  }

  /**
   * Selects these columns in {@code reader}, and returns its first event without consuming it; null
   * if that is absent or invalid.
   */
  @Nullable FirstEvent peekFirstEvent(EventCsvReader reader) throws InterruptedException {
    selectColumns(reader);
    EventColumns events = reader.peekEvents();
    return events == null
        ? null
        : new FirstEvent(selectHashedColumns(Columns.sliceEvents(events, 0, 1)));
  }

  /** Returns whether {@code other} reads the stream, id and label from the same columns. */
  boolean hasSameFieldColumns(InputLayout other) {
    return Arrays.equals(
        findFieldColumns().listIndexes().toArray(),
        other.findFieldColumns().listIndexes().toArray());
  }

  boolean hasIdColumn() {
    return findFieldColumns().eventId() >= 0;
  }

  boolean hasLabelColumn() {
    return findFieldColumns().label() >= 0;
  }

  boolean hasSameIdColumn(InputLayout other) {
    return findFieldColumns().eventId() == other.findFieldColumns().eventId();
  }

  /** Returns whether {@code other} reads the stream and the id from the same columns. */
  boolean hasSameKeyColumns(InputLayout other) {
    return hasSameIdColumn(other)
        && findFieldColumns().stream() == other.findFieldColumns().stream();
  }

  /** Returns the hash of the names of the stream and id columns; an absent column has none. */
  int hashKeyColumns() {
    EventLayout fields = findFieldColumns();
    return IntStream.of(fields.stream(), fields.eventId())
        .mapToObj(column -> column < 0 ? "" : FieldNames.normalizeName(header.names().get(column)))
        .collect(Collectors.joining("\n"))
        .hashCode();
  }

  /** Returns the form of the keys under these columns, whose ids have {@code spellings}. */
  KeyForm createKeyForm(IdSpellings spellings) {
    return new KeyForm(hashKeyColumns(), spellings, getColumnNames());
  }

  /**
   * Returns whether the input's rows can be looked up among keys of {@code form}. They cannot if a
   * current key column was another column of the indexed input, and this input lacks that one's key
   * columns. A current key column that the indexed input lacked counts as renamed.
   */
  boolean canCompareKeys(KeyForm form) {
    return !form.names().hasUnindexedKeyColumn(getCurrentLayout().getColumnNames())
        || !epochs.contains(form.names().featuresEpoch())
        || inputLayouts.stream().anyMatch(layout -> layout.hashKeyColumns() == form.columnsHash());
  }

  private ColumnNames getColumnNames() {
    if (columnNames == null) {
      List<Integer> keyColumns = streamKeyColumns().boxed().toList();
      IntStream otherColumns =
          IntStream.range(0, header.names().size()).filter(column -> !keyColumns.contains(column));
      columnNames =
          new ColumnNames(
              epochs.getFirst(), hashNames(streamKeyColumns()), hashNames(otherColumns));
    }
    return columnNames;
  }

  private List<Integer> hashNames(IntStream columns) {
    return columns
        .mapToObj(column -> FieldNames.normalizeName(header.names().get(column)).hashCode())
        .toList();
  }

  private EventLayout findFieldColumns() {
    if (fieldColumns == null) {
      fieldColumns = EventLayout.findColumns(header, JobDescriptions.getColumns(parsedJob));
    }
    return fieldColumns;
  }

  String describeFieldColumns() {
    InputColumns names = JobDescriptions.getColumns(parsedJob);
    return "stream '%s', event_id '%s' and label '%s'"
        .formatted(names.stream(), names.eventId(), names.label());
  }

  /** Returns the hash of the names of the stream, id and label columns. */
  int hashColumnNames() {
    InputColumns names = JobDescriptions.getColumns(parsedJob);
    return String.join("\n", names.stream(), names.eventId(), names.label()).hashCode();
  }

  /**
   * Returns whether the input's current id column has another name than the default one. An input
   * without ids can then have had that column, before the job named it.
   */
  boolean hasNamedIdColumn() {
    InputLayout current = getCurrentLayout();
    return current.hasIdColumn()
        && !JobDescriptions.getColumns(current.parsedJob)
            .eventId()
            .equals(InputColumns.DEFAULTS.eventId());
  }

  /** Returns whether the input has the feature columns that the hashes of {@code cursor} cover. */
  boolean hasColumnsOf(InputCursor cursor) {
    InputCursor.ColumnState columns = cursor.columns();
    return columns == null
        || (columns.hashedEpoch() == epochs.getFirst() && epochs.contains(columns.sentEpoch()));
  }

  /** Returns whether {@code cursor} has a hash of the ids, and the input has ids. */
  boolean canCompareIds(InputCursor cursor) {
    return !cursor.idsHash().equals(InputCursor.NO_IDS_HASH)
        && inputLayouts.stream().anyMatch(InputLayout::hasIdColumn);
  }

  EventColumns selectSentColumns(EventColumns events) {
    return mapFeatures(events, sentMapping);
  }

  EventColumns selectHashedColumns(EventColumns events) {
    EventColumns mapped = mapFeatures(events, hashedMapping);
    return mapped.getTextIds().isEmpty() ? mapped : convertIntegerIds(mapped);
  }

  /**
   * Like {@link #selectHashedColumns}, with the streams and ids under the other layout at {@code
   * layoutIndex}. A row without an id has its index, which counts from {@code firstIndex}.
   */
  EventColumns selectOtherKeys(
      EventColumns events, List<RowIdentity> rows, int layoutIndex, long firstIndex) {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (int row = 0; row < rows.size(); row++) {
      RowIdentity.KeyFields key = rows.get(row).otherKeys().get(layoutIndex);
      String id = Objects.requireNonNullElse(key.eventId(), Long.toString(firstIndex + row));
      builder.addEvent(Event.createUnlabelled(key.stream(), id));
    }
    EventColumns keys = builder.takeColumns();
    return selectHashedColumns(
        events.toBuilder()
            .setStreamLengths(keys.getStreamLengths())
            .setStreamNames(keys.getStreamNames())
            .setEventIds(keys.getEventIds())
            .setTextIdLengths(keys.getTextIdLengths())
            .setTextIds(keys.getTextIds())
            .build());
  }

  /** Replaces each text id such as 007 with its integer, as stored cursors and ids hash it. */
  private static EventColumns convertIntegerIds(EventColumns events) {
    EventView view = new EventView(events);
    ByteBuffer eventIds = LittleEndian.allocateBytes(events.getEventIds().size());
    ByteBuffer lengths = LittleEndian.allocateBytes(events.getTextIdLengths().size());
    ByteBuffer textIds = ByteBuffer.allocate(events.getTextIds().size());
    for (int row = 0; eventIds.hasRemaining(); row++) {
      String id = view.formatId(row);
      Long integer = IdParser.findIntegerValue(id);
      byte[] text = integer == null ? id.getBytes(StandardCharsets.UTF_8) : new byte[0];
      eventIds.putLong(integer == null ? 0 : integer);
      lengths.putChar((char) text.length);
      textIds.put(text);
    }
    return events.toBuilder()
        .setEventIds(ByteString.copyFrom(eventIds.flip()))
        .setTextIdLengths(ByteString.copyFrom(lengths.flip()))
        .setTextIds(ByteString.copyFrom(textIds.flip()))
        .build();
  }

  private static EventColumns mapFeatures(EventColumns events, FeatureMapping mapping) {
    if (mapping.isIdentity()) {
      return events;
    }
    ByteBuffer features = mapping.mapRows(events.getFeatures().asReadOnlyByteBuffer());
    return events.toBuilder().setFeatures(UnsafeByteOperations.unsafeWrap(features)).build();
  }
}
