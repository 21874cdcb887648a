package io.ecstream.kafka.export;

import io.ecstream.client.ClientConfig;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import org.apache.kafka.clients.admin.Admin;

/**
 * What the successive {@link ExportRun}s of a process share.
 *
 * @param owner the owner of the positions that they write
 */
record ExportServices(
    KafkaClients kafka,
    Admin admin,
    ClientConfig cluster,
    ExportOptions options,
    ConnectorListener listener,
    PositionOwner owner,
    ExportSubscription subscription,
    DestinationBinding binding,
    PositionTopic positionTopic,
    PositionReader positionReader) {}
