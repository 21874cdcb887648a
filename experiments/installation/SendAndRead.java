import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Sends a CSV file as docs/reference/clients.md shows, and prints the id and prediction of as many
 * results. The file's columns are stream, event_id, label and the job's features.
 *
 * <p>Arguments: SOURCE_ADDRESSES SINK_ADDRESSES FILE SUBSCRIPTION
 */
public final class SendAndRead {
  public static void main(String[] arguments) throws Exception {
    var config = new ClientConfig(List.of(arguments[0].split(",")), List.of(arguments[1].split(",")));
    List<String> lines = Files.readAllLines(Path.of(arguments[2]));
    List<String> rows = lines.subList(1, lines.size());
    try (Producer producer = Producer.open(config, arguments[2])) {
      for (String row : rows.subList((int) producer.getCommittedSequence(), rows.size())) {
        String[] fields = row.split(",", -1);
        double[] features = Arrays.stream(fields).skip(3).mapToDouble(SendAndRead::parseValue).toArray();
        producer.send(new Event(fields[0], Long.parseLong(fields[1]), parseValue(fields[2]), 1, features));
      }
    }
    try (Subscriber subscriber = Subscriber.open(config, arguments[3])) {
      int resultCount = 0;
      while (resultCount < rows.size()) {
        for (ResultColumns batch : subscriber.poll(Duration.ofSeconds(1))) {
          for (Result result : batch) {
            System.out.println(result.formatId() + "," + result.prediction());
            resultCount++;
          }
        }
        subscriber.commitAsync(subscriber.getNextOffset());
      }
    }
  }

  private static double parseValue(String field) {
    return field.isEmpty() ? Double.NaN : Double.parseDouble(field);
  }
}
