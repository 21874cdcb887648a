package io.ecstream.cli.consume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The results of a cluster with four events, and the operations of the tests on their outputs. */
final class OutputFixture {
  static final String HEADER = ResultFormat.DEFAULT.getHeaderLine();
  static final OutputOwner OWNER = new OutputOwner("cluster", "default", 0, null);
  static final List<String> ROWS =
      List.of(
          "0,0,0,a,10,1,0.5\n",
          "1,0,0,\"'=b\n2,0,0,c,12,,0.5\n\"\"\",11,,0.5\n",
          "2,1,1,c\0,12,0,0.25\n",
          "3,1,1,d,13,0,0.125\n");

  private OutputFixture() {}

  static Subscription createSubscription(long position) {
    return Subscription.newBuilder()
        .setName("default")
        .setPosition(position)
        .setLag(Math.max(0, ROWS.size() - position))
        .build();
  }

  /** Returns a file's content with the rows from {@code startOffset} up to {@code endOffset}. */
  static String joinRows(int startOffset, int endOffset) {
    return HEADER + String.join("", ROWS.subList(startOffset, endOffset));
  }

  static void writeRows(ResultOutput output, int startOffset, int endOffset) throws IOException {
    byte[] rows = String.join("", ROWS.subList(startOffset, endOffset)).getBytes(UTF_8);
    output.writeRows(rows, endOffset, "");
  }

  static void commitRows(ResultOutput output) throws IOException {
    output.recordCommit(output.confirmDelivery());
  }

  /** Returns the finished files of {@code directory}, by ascending first offset. */
  static List<Path> listFinishedFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches("results-[0-9]+\\.csv"))
          .sorted(Comparator.comparingLong(OutputFixture::parseFirstOffset))
          .toList();
    }
  }

  /** Returns the rows of the finished files, each of which must be named after its first one. */
  static List<String> readFinishedRows(Path directory) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path file : listFinishedFiles(directory)) {
      String content = Files.readString(file);
      assertThat(content).startsWith(HEADER + parseFirstOffset(file) + ",").endsWith("\n");
      rows.addAll(content.lines().skip(1).toList());
    }
    return rows;
  }

  private static long parseFirstOffset(Path file) {
    return Long.parseLong(file.getFileName().toString().replaceAll("[^0-9]", ""));
  }
}
