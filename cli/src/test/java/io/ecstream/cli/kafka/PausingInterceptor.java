package io.ecstream.cli.kafka;

import static org.awaitility.Awaitility.await;

import java.io.File;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** If a poll has records and can delete the pause file, it blocks until the resume file exists. */
public final class PausingInterceptor implements ConsumerInterceptor<Object, Object> {
  private Map<String, ?> settings = Map.of();

  @Override
  public void configure(Map<String, ?> consumerSettings) {
    settings = consumerSettings;
  }

  @Override
  public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> records) {
    if (!records.isEmpty() && getFile("pause.file").delete()) {
      await().atMost(Duration.ofMinutes(2)).until(getFile("resume.file")::exists);
    }
    return records;
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}

  private File getFile(String settingName) {
    return new File(String.valueOf(settings.get(settingName)));
  }
}
