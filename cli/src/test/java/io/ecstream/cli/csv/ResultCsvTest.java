package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultCsvTest {
  @TempDir Path directory;

  @Test
  void writesTheDocumentedFormat() throws IOException {
    Path file =
        writeRows(
            List.of(
                new Result(0, 3, 2, "UA", -5, 1, 0.25),
                new Result(1, 3, 2, "007", 6, Double.NaN, 1e-260),
                new Result(2, 4, 3, "a \"b\"", 7, -2.5, 1)));

    assertThat(Files.readString(file))
        .isEqualTo(
            """
            offset,batch,model_version,stream,event_id,label,probability
            0,3,2,UA,-5,1,0.25
            1,3,2,"007",6,,1.0E-260
            2,4,3,"a ""b""\",7,-2.5,1.0
            """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+A1", "-1+2", "@SUM(A1)", "\t=1", " =1", "'=1+1"})
  void escapesAFormula(String name) throws IOException {
    assertThat(writeRows(List.of(new Result(0, 0, 0, name, 1, 1, 0.5))))
        .content()
        .contains(",\"'" + name + "\",");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-5", "+49.5", "-", "'a", "'-5", "1=1", "_a"})
  void leavesOtherNamesUnescaped(String name) throws IOException {
    assertThat(writeRows(List.of(new Result(0, 0, 0, name, 1, 1, 0.5))))
        .content()
        .contains(",\"" + name + "\",");
  }

  @Test
  void roundTripsEveryNameAndEveryBit() throws Exception {
    List<String> names =
        List.of(
            "", " a ", "a,b", "a\r\nb", "a\rb", "\"", "=1+1", "'=1+1", "''@a", "'a", "'", "'-5",
            " =a", "NA", "東京\0");
    Random random = new Random(2);
    List<Result> rows = new ArrayList<>();
    for (int offset = 0; offset < 20_000; offset++) {
      double prediction = Double.longBitsToDouble(random.nextLong(Double.doubleToLongBits(1)));
      String name = names.get(offset % names.size());
      rows.add(new Result(offset, 1, 2, name, random.nextLong(), offset % 2, prediction));
    }

    try (ResultCsvReader reader = new ResultCsvReader(writeRows(rows))) {
      for (Result row : rows) {
        assertThat(reader.readResult()).isEqualTo(row);
      }
      assertThat(reader.readResult()).isNull();
    }
  }

  private Path writeRows(List<Result> rows) throws IOException {
    Path file = directory.resolve("results.csv");
    try (OutputStream output = Files.newOutputStream(file)) {
      ResultCsvWriter writer = new ResultCsvWriter(output, ResultFormat.DEFAULT);
      writer.writeHeader();
      rows.forEach(row -> writer.writeResults(new ResultColumns(createBatch(row)), 1));
      writer.flush();
    }
    return file;
  }

  private static ResultBatch createBatch(Result row) {
    ByteString name = ByteString.copyFromUtf8(row.stream());
    return ResultBatch.newBuilder()
        .setFirstOffset(row.offset())
        .setBatch(row.batch())
        .setModelVersion(row.modelVersion())
        .setPredictions(ByteString.copyFrom(LittleEndian.encodeDoubles(row.prediction())))
        .setEvents(
            EventColumns.newBuilder()
                .setStreamLengths(ByteString.copyFrom(new byte[] {(byte) name.size(), 0}))
                .setStreamNames(name)
                .setEventIds(
                    ByteString.copyFrom(LittleEndian.allocateBytes(8).putLong(0, row.eventId())))
                .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(row.label()))))
        .build();
  }
}
