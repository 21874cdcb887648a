import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.protocol.TextHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Sends requests with the ids and rows of workload.py, and records them and their answers. */
record RequestRecorder(List<Event> pool, RecordFile sends) {
  private static final int NUMERIC_FEATURE_COUNT = 8;

  static List<Event> readPool(Path path) throws IOException {
    return Files.readAllLines(path).stream().skip(1).map(RequestRecorder::parseEvent).toList();
  }

  private static Event parseEvent(String line) {
    String[] fields = line.split(",", -1);
    double[] features = new double[fields.length - 3];
    for (int column = 0; column < features.length; column++) {
      String text = fields[3 + column];
      boolean isHashed = column >= NUMERIC_FEATURE_COUNT && !text.isEmpty();
      features[column] = isHashed ? TextHash.hashText(text) : parseNumber(text);
    }
    return Event.createLabelled(fields[0], 0, parseNumber(fields[2]), features);
  }

  private static double parseNumber(String text) {
    return text.isEmpty() ? Double.NaN : Double.parseDouble(text);
  }

  void recordOpening(Producer producer, long index, long instance) {
    long sequence = producer.getCommittedSequence();
    sends.appendRecord(index, instance, "open", sequence, sequence);
  }

  void sendRequest(Producer producer, long index, long instance, int eventCount)
      throws InterruptedException {
    long start = producer.getNextSequence();
    long end = start + eventCount;
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (long sequence = start; sequence < end; sequence++) {
      Event row = pool.get((int) ((index * 97 + instance * 7919 + sequence) % pool.size()));
      long eventId = index << 40 | instance << 24 | sequence;
      builder.addEvent(Event.createLabelled(row.stream(), eventId, row.label(), row.features()));
    }
    sends.appendRecord(index, instance, "send", start, end);
    producer
        .send(builder.takeColumns())
        .thenRun(() -> sends.appendRecord(index, instance, "ack", start, end));
  }
}
