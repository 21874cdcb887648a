package io.ecstream.kafka.importer;

import io.ecstream.client.ClientConfig;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The choices of a {@link KafkaImporter}.
 *
 * @param start applies if the producer id has no offsets
 * @param previousCluster unless it is null, an {@link ImportMove} from it replaces {@code start}
 * @param deadLetterTopic gets the skipped invalid records, unless it is null
 * @param stopsAtEnd return after the records that the topic has at the start
 * @param skipsInvalidRecords report an invalid record and continue, instead of failing
 * @param skipsDeletedRecords likewise for records that Kafka deleted, compacted or lost
 * @param allowsUncleanElection accept a topic that an unclean leader election can truncate
 * @param createFormat gets the jobs that the cluster has had
 * @param threadCount the most consumers that fetch concurrently, but each shard has at least one
 */
public record ImportOptions(
    String topic,
    String producerId,
    StartPosition start,
    @Nullable ClientConfig previousCluster,
    @Nullable String deadLetterTopic,
    boolean stopsAtEnd,
    boolean skipsInvalidRecords,
    boolean skipsDeletedRecords,
    boolean allowsUncleanElection,
    Function<List<JobDescription>, EventFormat> createFormat,
    int threadCount) {}
