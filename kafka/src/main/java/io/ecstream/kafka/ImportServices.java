package io.ecstream.kafka;

/** What the shards of an import process have in common. */
record ImportServices(
    KafkaClients kafka,
    TopicInspector topic,
    ImportOptions options,
    DeadLetters deadLetters,
    ConnectorListener listener) {}
