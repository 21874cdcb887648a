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
import io.ecstream.cli.produce.AddedFeatureDigest.AddedFeature;
import io.ecstream.config.JobDescriptions;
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
import java.util.Set;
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

  /** {@code jobs} has one job for each list of column names that the cluster has had, in order. */
  private InputLayout(CsvHeader header, List<JobDescription> jobs) {
    List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
    this.header = header;
    sentJob = matches.getLast();
    parsedJob = InputFeatures.mergeFeatures(matches);
    sentMapping = InputFeatures.mapFeatures(parsedJob, sentJob);
    hashedMapping = InputFeatures.mapFeatures(parsedJob, matches.getFirst());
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
    return layouts;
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

  private EventLayout findFieldColumns() {
    return EventLayout.findColumns(header, JobDescriptions.getColumns(parsedJob));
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

  /** Returns whether the input has the feature columns that the hashes of {@code cursor} cover. */
  boolean hasColumnsOf(InputCursor cursor) {
    InputCursor.ColumnState columns = cursor.columns();
    return columns == null
        || (columns.hashedEpoch() == epochs.getFirst() && epochs.contains(columns.sentEpoch()));
  }

  /** Returns whether {@code cursor} has a hash of the ids from these columns. */
  boolean canCompareIds(InputCursor cursor) {
    InputCursor.ColumnState columns = cursor.columns();
    return hasIdColumn()
        && !cursor.idsHash().equals(InputCursor.NO_IDS_HASH)
        && columns != null
        && columns.namesHash() == hashColumnNames();
  }

  EventColumns selectSentColumns(EventColumns events) {
    return mapFeatures(events, sentMapping);
  }

  EventColumns selectHashedColumns(EventColumns events) {
    EventColumns mapped = mapFeatures(events, hashedMapping);
    return mapped.getTextIds().isEmpty() ? mapped : convertIntegerIds(mapped);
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
