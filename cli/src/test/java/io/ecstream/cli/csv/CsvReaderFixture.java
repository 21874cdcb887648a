package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Reads events of the features x and y, and describes each one as a line of text. */
abstract class CsvReaderFixture {
  static final String HEADER = "stream,event_id,label,x,y\n";
  static final String CLEAN = HEADER + "Köln,1,1,0.5,1234.5\nb,2,0,-1.125,\nb,3,,1,0\n";
  static final List<String> CLEAN_EVENTS =
      List.of("Köln|1|1.0|[0.5, 1234.5]", "b|2|0.0|[-1.125, NaN]", "b|3|NaN|[1.0, 0.0]");

  @TempDir Path directory;
  final CsvOptions options = new CsvOptions();
  final JobDescription.Builder job =
      JobDescription.newBuilder()
          .setMaxRequestEvents(500)
          .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
          .addFeatures(JobDescription.Feature.newBuilder().setName("y").setScale(0.5));
  final List<EventColumns> blocks = new ArrayList<>();

  List<String> readEvents(String content) throws IOException, InterruptedException {
    return readEvents(content.getBytes(UTF_8));
  }

  List<String> readEvents(byte[] content) throws IOException, InterruptedException {
    return readEvents(Files.write(directory.resolve("events.csv"), content));
  }

  List<String> readEvents(Path file) throws IOException, InterruptedException {
    try (EventCsvReader reader = EventCsvReader.open(file, options, job.build())) {
      for (EventColumns block = reader.readEvents(); block != null; block = reader.readEvents()) {
        blocks.add(block);
      }
    }
    return describeEvents();
  }

  List<String> describeEvents() {
    return blocks.stream()
        .flatMap(block -> Columns.splitEvents(block, 1).stream())
        .map(
            event ->
                "%s|%d|%s|%s"
                    .formatted(
                        event.getStreamNames().toStringUtf8(),
                        Columns.viewColumn(event.getEventIds()).getLong(),
                        Columns.viewColumn(event.getLabels()).getDouble(),
                        Arrays.toString(
                            LittleEndian.decodeDoubles(Columns.viewColumn(event.getFeatures())))))
        .toList();
  }
}
