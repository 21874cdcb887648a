package io.ecstream.cli.bench;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.Dataset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The first rows of an input CSV, in file order. */
record CsvDataset(Path file, EventColumns rows) implements Dataset {
  /** Reads until the end of {@code file}, or until it has at least {@code rowCount} rows. */
  static CsvDataset readFile(Path file, CsvOptions options, Job job, int rowCount)
      throws IOException, InterruptedException {
    List<EventColumns> blocks = new ArrayList<>();
    try (EventCsvReader reader =
        EventCsvReader.open(file, options, JobDescriptions.describeJob(job))) {
      int readCount = 0;
      EventColumns block;
      while (readCount < rowCount && (block = reader.readEvents()) != null) {
        blocks.add(block);
        readCount += Columns.countEvents(block);
      }
    }
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException("--input " + file + " has no rows; expected at least one");
    }
    return new CsvDataset(file, Columns.concatenateEvents(blocks));
  }

  @Override
  public String getName() {
    return file.toString();
  }

  @Override
  public EventColumns createRows(Job job, long seed, int maxRowCount) {
    return Columns.sliceEvents(rows, 0, Math.min(maxRowCount, Columns.countEvents(rows)));
  }
}
