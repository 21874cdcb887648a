import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates the connectors' topics at the broker {@code arguments[0]}, with 1,000 events. */
void main(String[] arguments) throws Exception {
  Map<String, Object> config = Map.of("bootstrap.servers", arguments[0]);
  try (Admin admin = Admin.create(config)) {
    admin
        .createTopics(
            List.of(new NewTopic("events", 8, (short) 1), new NewTopic("results", 8, (short) 1)))
        .all()
        .get();
  }
  try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
    for (int id = 0; id < 1000; id++) {
      producer.send(new ProducerRecord<>("events", "k", "{\"event_id\": %d, \"x\": 1}".formatted(id)));
    }
  }
}
