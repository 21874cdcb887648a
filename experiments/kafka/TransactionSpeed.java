import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times transactions of one producer per variant. The variants alternate, two transactions each, of
 * which the second is timed from the first's commit. Arguments: the broker's address, a topic, the
 * records per transaction, the round count, and the variants as
 * DELAY_MILLIS:concurrent|sequential:THREAD_COUNT[:PRODUCER_SETTING=VALUE]...
 */
final class TransactionSpeed {
  private static final byte[] VALUE = new byte[200];

  private final KafkaProducer<byte[], byte[]> producer;
  private final String[] variant;
  private final String topic;
  private final Histogram micros = new Histogram(3);

  private TransactionSpeed(String broker, String topic, String variantText) {
    this.topic = topic;
    this.variant = variantText.split(":");
    Map<String, Object> settings = new HashMap<>();
    settings.putAll(Map.of("bootstrap.servers", broker, "transactional.id", variantText));
    settings.putAll(Map.of("batch.size", 256 << 10, "send.buffer.bytes", -1, "retry.backoff.ms", 10));
    Arrays.stream(variant, 3, variant.length)
        .forEach(setting -> settings.put(setting.split("=")[0], setting.split("=")[1]));
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
  }

  static void main(String[] arguments) throws InterruptedException {
    List<TransactionSpeed> runs = new ArrayList<>();
    for (String variant : List.of(arguments).subList(4, arguments.length)) {
      runs.add(new TransactionSpeed(arguments[0], arguments[1], variant));
    }
    int recordCount = Integer.parseInt(arguments[2]);
    int roundCount = Integer.parseInt(arguments[3]);
    for (int round = -roundCount / 2; round < roundCount; round++) {
      for (TransactionSpeed run : runs) {
        run.writeTransaction(1);
        long startNanos = System.nanoTime();
        run.writeTransaction(recordCount);
        if (round >= 0) {
          run.micros.recordValue((System.nanoTime() - startNanos) / 1000);
        }
      }
    }
    for (TransactionSpeed run : runs) {
      System.out.printf(
          "%s: p10 %.1f ms, median %.1f, mean %.1f%n",
          String.join(":", run.variant),
          run.micros.getValueAtPercentile(10) / 1e3,
          run.micros.getValueAtPercentile(50) / 1e3,
          run.micros.getMean() / 1e3);
      run.producer.close();
    }
  }

  private void writeTransaction(int recordCount) throws InterruptedException {
    Thread.sleep(Integer.parseInt(variant[0]));
    producer.beginTransaction();
    var partitions = producer.partitionsFor(topic);
    if (variant[1].equals("sequential") && recordCount > 1) {
      var rounds = partitions.stream().collect(Collectors.groupingBy(info -> info.leader().id()));
      for (var round : rounds.values().stream().skip(1).toList()) {
        round.forEach(info -> sendRecord(info.partition()));
        producer.flush();
      }
    }
    int threadCount = Integer.parseInt(variant[2]);
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(
            thread -> {
              for (int index = thread; index < recordCount; index += threadCount) {
                sendRecord(index % partitions.size());
              }
            });
    producer.commitTransaction();
  }

  private void sendRecord(int partition) {
    producer.send(new ProducerRecord<>(topic, partition, null, VALUE));
  }
}
