package io.ecstream.kafka.importer;

import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicInspector;

/** What the reader of a shard uses. */
record ImportServices(
    KafkaClients kafka,
    TopicInspector topic,
    ImportOptions options,
    FetchCheck fetchCheck,
    DeadLetterWriter deadLetters,
    ConnectorListener listener) {}
