package io.ecstream.kafka;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import org.apache.kafka.clients.admin.Admin;

/**
 * What the successive {@link ExportRun}s of a process share.
 *
 * @param hasEarlierHeartbeat the export's group had a heartbeat before this process started
 */
record ExportServices(
    KafkaClients kafka,
    Admin admin,
    ClientConfig cluster,
    AdminClient client,
    SubscriptionSelector selector,
    PositionTopic positionTopic,
    PositionReader positionReader,
    boolean hasEarlierHeartbeat) {}
