package io.ecstream.kafka;

/** What the reader of a shard uses. */
record ImportServices(
    KafkaClients kafka,
    TopicInspector topic,
    ImportOptions options,
    DeadLetterWriter deadLetters,
    ConnectorListener listener) {}
