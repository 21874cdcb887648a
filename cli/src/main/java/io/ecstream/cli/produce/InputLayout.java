package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The feature columns with which one input is parsed, sent and hashed.
 *
 * <p>Of the cluster's jobs whose features the input has, the newest is sent. The oldest is hashed
 * for the cursor and the default producer id: no job update changes which one that is, so an input
 * resumes across job updates, even if it has gained the appended columns.
 */
final class InputLayout {
  final JobDescription parsedJob;
  final JobDescription sentJob;

  /** The features of the latest job that are not sent. */
  final List<String> missingNames;

  private final FeatureMapping sentMapping;
  private final FeatureMapping hashedMapping;

  /** {@code jobs} has one job for each list of column names that the cluster has had, in order. */
  InputLayout(CsvHeader header, List<JobDescription> jobs) {
    List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
    sentJob = matches.getLast();
    parsedJob = InputFeatures.mergeFeatures(List.of(matches.getFirst(), sentJob));
    List<String> parsedNames = InputFeatures.listNames(parsedJob);
    sentMapping = new FeatureMapping(parsedNames, InputFeatures.listNames(sentJob));
    hashedMapping = new FeatureMapping(parsedNames, InputFeatures.listNames(matches.getFirst()));
    Set<String> sentNames = Set.copyOf(InputFeatures.listNames(sentJob));
    missingNames =
        InputFeatures.listNames(jobs.getLast()).stream()
            .filter(name -> !sentNames.contains(name))
            .toList();
  }

  static EventCsvReader openReader(Path file, CsvOptions options, List<JobDescription> jobs)
      throws IOException {
    return EventCsvReader.open(file, options, header -> new InputLayout(header, jobs).parsedJob);
  }

  EventColumns selectSentColumns(EventColumns events) {
    return mapFeatures(events, sentMapping);
  }

  EventColumns selectHashedColumns(EventColumns events) {
    EventColumns mapped = mapFeatures(events, hashedMapping);
    return mapped.getTextIds().isEmpty() ? mapped : convertIntegerIds(mapped);
  }

  /**
   * Replaces each text id such as 007 with its integer, which the cursors of release 0.2.0 hash.
   */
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
