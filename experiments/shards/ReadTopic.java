import java.io.BufferedOutputStream;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Prints the committed values of a topic, one per line. Arguments: the broker, the topic. */
final class ReadTopic {
  static void main(String[] arguments) throws Exception {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[0], "isolation.level", "read_committed");
    var deserializer = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, deserializer, deserializer);
        var output = new BufferedOutputStream(System.out)) {
      var partitions =
          consumer.partitionsFor(arguments[1]).stream()
              .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(key -> consumer.position(key) < ends.get(key))) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          if (record.value() != null) {
            output.write(record.value());
            output.write('\n');
          }
        }
      }
    }
  }
}
