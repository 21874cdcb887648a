package io.ecstream.cli.kafka;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ProducerInspector;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.EventRows;
import io.ecstream.kafka.importer.ImportCursors;
import io.ecstream.kafka.importer.ImportedRecords;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka events}. */
@Command(
    name = "events",
    description = {
      "Write the events that an import has committed as input files of 'ecstream replay'.",
      "Each partition becomes TOPIC-PARTITION.csv. Pass the --allow options of the import."
    })
final class EventsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ImportQuery query;
  @Mixin private FormatOptions formatOptions;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "Gets the files. An existing file is not replaced.")
  private Path outputDirectory;

  private long eventCount;
  private long skippedCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    query.runWithCursors(this::writeFiles);
    spec.commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "%,d events written; %,d tombstones and invalid records skipped%n",
            eventCount,
            skippedCount);
    return 0;
  }

  private void writeFiles(KafkaClients kafka, ClientConfig cluster, ImportCursors cursors)
      throws IOException, InterruptedException {
    try (ImportedRecords records = new ImportedRecords(kafka, cursors);
        ProducerInspector inspector = new ProducerInspector(cluster)) {
      List<JobDescription> jobs = inspector.fetchJobs();
      EventRows rows = new EventRows(formatOptions.createFormat(jobs), jobs);
      Files.createDirectories(outputDirectory);
      for (int partition = 0; partition < records.getPartitionCount(); partition++) {
        writePartition(records, partition, rows);
      }
    }
  }

  private void writePartition(ImportedRecords records, int partition, EventRows rows)
      throws IOException {
    Path file = outputDirectory.resolve(query.getTopic() + "-" + partition + ".csv");
    try (CsvWriter writer =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .build(file, StandardOpenOption.CREATE_NEW)) {
      writer.writeRecord(rows.listColumnNames());
      long deletedCount =
          records.readPartition(
              partition,
              (key, value) -> {
                try {
                  writer.writeRecord(rows.convertRecord(key, value));
                  eventCount++;
                } catch (InvalidEventException _) {
                  skippedCount++;
                }
              });
      if (deletedCount > 0) {
        spec.commandLine()
            .getErr()
            .printf(
                Locale.ROOT,
                "warning: %s lacks the first %,d offsets that the import has passed, since Kafka has deleted them%n",
                file,
                deletedCount);
      }
    }
  }
}
