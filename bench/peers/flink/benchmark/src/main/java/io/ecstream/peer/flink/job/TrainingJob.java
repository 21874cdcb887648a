package io.ecstream.peer.flink.job;

import io.ecstream.core.model.Job;
import io.ecstream.peer.flink.common.KafkaSettings;
import io.ecstream.peer.flink.common.Settings;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.DeploymentOptions;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The Flink job: SOURCE_PARALLELISM sources, one trainer and one transactional sink. */
public final class TrainingJob {
  public static final String TRAINER_NAME = "trainer";

  private TrainingJob() {}

  /** Submits the job to the cluster that RUN_DIRECTORY/config.yaml describes; returns its id. */
  public static String submitJob(Job job) throws Exception {
    Configuration configuration =
        GlobalConfiguration.loadConfiguration(Settings.getString("RUN_DIRECTORY"));
    configuration.set(DeploymentOptions.TARGET, "remote");
    StreamExecutionEnvironment environment = new StreamExecutionEnvironment(configuration);
    environment.setParallelism(1);
    environment
        .fromSource(createSource(job), WatermarkStrategy.noWatermarks(), "source")
        .setParallelism(Settings.getInt("SOURCE_PARALLELISM"))
        .map(new Trainer(job.optimizer()))
        .name(TRAINER_NAME)
        // The sink blocks on the brokers at every checkpoint; rebalance() gives it its own thread.
        .rebalance()
        .sinkTo(createSink());
    return environment.executeAsync("online-logistic-regression").getJobID().toHexString();
  }

  private static KafkaSource<byte[]> createSource(Job job) {
    return KafkaSource.<byte[]>builder()
        .setProperties(KafkaSettings.createConsumerProperties())
        .setProperty("commit.offsets.on.checkpoint", "false")
        .setProperty("register.consumer.metrics", "false")
        .setTopics(KafkaSettings.INPUT_TOPIC)
        .setStartingOffsets(OffsetsInitializer.earliest())
        .setDeserializer(new EventDeserializer(job.features()))
        .build();
  }

  private static KafkaSink<byte[]> createSink() {
    return KafkaSink.<byte[]>builder()
        .setKafkaProducerConfig(KafkaSettings.createProducerProperties())
        .setProperty("register.producer.metrics", "false")
        .setProperty("transaction.timeout.ms", "60000")
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<byte[]>builder()
                .setTopic(KafkaSettings.OUTPUT_TOPIC)
                .setKafkaValueSerializer(ByteArraySerializer.class)
                .build())
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix("results")
        .setTransactionNamingStrategy(
            TransactionNamingStrategy.valueOf(Settings.getString("TRANSACTION_NAMING")))
        .build();
  }
}
